lastin_component(capi lastin_tasks)
