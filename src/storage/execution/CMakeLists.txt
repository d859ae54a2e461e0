kintsugi_library(storage_execution kintsugi_storage_pages kintsugi_storage_reference)
target_compile_definitions(kintsugi_storage_execution PRIVATE SQLITE_ENABLE_PREUPDATE_HOOK)
# See short_index_cells.h and partial_schema.h.
foreach(symbol sqlite3BtreeDelete sqlite3PagerWrite sqlite3_exec)
  target_link_options(kintsugi_storage_execution INTERFACE "LINKER:--wrap=${symbol}"
                      "LINKER:--undefined=__wrap_${symbol}")
endforeach()
