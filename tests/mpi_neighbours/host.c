/* Links no MPI library. Like Python with an extension, it opens the library that its argument
 * names, privately, and runs that one's main(). */
#include <dlfcn.h>
#include <stdio.h>

int main(int argc, char** argv) {
  void* extension = dlopen(argv[1], RTLD_NOW | RTLD_LOCAL);
  if (extension == NULL) return puts(dlerror());
  return ((int (*)(int, char**))dlsym(extension, "main"))(argc - 1, argv + 1);
}
