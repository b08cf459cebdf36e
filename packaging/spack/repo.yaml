repo:
  namespace: lastin
