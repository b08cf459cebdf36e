#include "mpi/python_stack.h"

#include <dlfcn.h>

#include <string>

namespace lastin::mpi {
namespace {

struct Object;

template <class Signature>
Signature* find(const char* name) {
  return reinterpret_cast<Signature*>(dlsym(RTLD_DEFAULT, name));
}

struct Python {
  int (*running)() = find<int()>("Py_IsInitialized");
  void* (*thread)() = find<void*()>("PyGILState_GetThisThreadState");
  int (*lock)() = find<int()>("PyGILState_Ensure");
  void (*unlock)(int) = find<void(int)>("PyGILState_Release");
  Object* (*frame)(void*) = find<Object*(void*)>("PyThreadState_GetFrame");
  Object* (*caller)(Object*) = find<Object*(Object*)>("PyFrame_GetBack");
  Object* (*code)(Object*) = find<Object*(Object*)>("PyFrame_GetCode");
  int (*line)(Object*) = find<int(Object*)>("PyFrame_GetLineNumber");
  Object* (*attribute)(Object*,
                       const char*) = find<Object*(Object*, const char*)>("PyObject_GetAttrString");
  Object* (*encode)(Object*) = find<Object*(Object*)>("PyUnicode_EncodeFSDefault");
  const char* (*bytes)(Object*) = find<const char*(Object*)>("PyBytes_AsString");
  void (*clear_error)() = find<void()>("PyErr_Clear");
  void (*keep)(Object*) = find<void(Object*)>("Py_IncRef");
  void (*release)(Object*) = find<void(Object*)>("Py_DecRef");

  // `visit` gets each frame's code and line.
  void each_frame(std::size_t count, auto visit) const {
    if (caller == nullptr || running() == 0 || thread() == nullptr) return;
    const int state = lock();
    Object* current = frame(thread());
    for (; current != nullptr && count > 0; --count) {
      Object* function = code(current);
      visit(function, line(current));
      release(function);
      Object* const next = caller(current);
      release(current);
      current = next;
    }
    release(current);
    unlock(state);
  }

  std::string text(Object* owner, const char* name) const {
    Object* value = attribute(owner, name);
    Object* encoded = value != nullptr ? encode(value) : nullptr;
    if (encoded == nullptr) clear_error();
    std::string result = encoded != nullptr ? bytes(encoded) : "unknown";
    release(encoded);
    release(value);
    return result;
  }
};

const Python& python() {
  static const Python functions;
  return functions;
}

}  // namespace

std::uint64_t python_stack_hash(std::size_t frames) {
  std::uint64_t hash = 0;
  python().each_frame(frames, [&](Object* code, int line) {
    hash = mixed(mixed(hash, reinterpret_cast<std::uintptr_t>(code)), line);
  });
  return hash;
}

std::vector<Place> python_places(std::size_t frames) {
  std::vector<Place> places;
  python().each_frame(frames, [&](Object* code, int line) {
    python().keep(code);  // So that no other code gets its address.
    places.push_back({python().text(code, "co_name"), python().text(code, "co_filename"), line});
  });
  return places;
}

}  // namespace lastin::mpi
