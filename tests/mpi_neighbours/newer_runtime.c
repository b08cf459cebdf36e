/* With -DRUNTIME, a stand-in for a newer C++ runtime than the system's. Without, a plugin that
 * needs it. */
int only_in_the_newer_runtime(void);

#ifdef RUNTIME
int only_in_the_newer_runtime(void) { return 1; }
#else
int plugin(void) { return only_in_the_newer_runtime(); }
#endif
