lastin_component(base $<IF:$<BOOL:${LASTIN_PORTABLE}>,fmt::fmt-header-only,fmt::fmt>)
