# A thin front to the presets in CMakePresets.json. Each target installs the packages it lacks.
JOBS ?= $(shell nproc)
export CMAKE_BUILD_PARALLEL_LEVEL = $(JOBS)
export CTEST_PARALLEL_LEVEL = $(JOBS)

BUILDS = build-release build-asan build-tsan

.PHONY: all demo package $(BUILDS) test test-asan test-tsan lint format bench clean
.NOTPARALLEL:

all:
	@scripts/install-packages.sh build
	cmake --workflow --preset product

demo: all
	@scripts/demo.sh build

package: all
	@scripts/install-packages.sh package
	cpack --preset product

$(BUILDS): build-%:
	@scripts/install-packages.sh build package test
	cmake --preset $*
	cmake --build --preset $*

test: build-release
	ctest --preset release

# A report from a helper process, such as a collector, need not have failed any test.
test-asan test-tsan: test-%: build-%
	rm -f build-$*/sanitizer-report.*
	ctest --preset $*; passed=$$?; ! grep -sh "" build-$*/sanitizer-report.* && exit $$passed

lint:
	@scripts/install-packages.sh build package test lint
	cmake --preset lint
	scripts/lint.sh

format:
	@scripts/install-packages.sh lint
	scripts/lint.sh --format

bench: build-release
	@scripts/install-packages.sh bench
	/usr/bin/python3 -m bench

clean:
	rm -rf build build-*/
