lastin_component(chain lastin_tree)
