#pragma once

#include <sqlite3.h>

// The callbacks that create and destroy the objects of a sqlite3_module.
namespace kintsugi::storage {

template <typename Table>
int DisconnectTable(sqlite3_vtab* table) {
  delete static_cast<Table*>(table);
  return SQLITE_OK;
}

template <typename Cursor>
int OpenCursor(sqlite3_vtab* /*table*/, sqlite3_vtab_cursor** cursor) {
  *cursor = new Cursor;
  return SQLITE_OK;
}

template <typename Cursor>
int CloseCursor(sqlite3_vtab_cursor* cursor) {
  delete static_cast<Cursor*>(cursor);
  return SQLITE_OK;
}

}  // namespace kintsugi::storage
