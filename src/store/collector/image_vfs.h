// Lets SQLite read a DatabaseImage, and gives it no way to reach any file.
#pragma once

#include "store/collector/database_image.h"

namespace lastin {

struct ImageSource {
  DatabaseImage image;
  std::string failure;  // Of the last read that failed, which SQLite may take for damage.
};

// For sqlite3_open_v2(). The source must outlive the connection, and the image must not change.
std::string uri_of(ImageSource& source);

}  // namespace lastin
