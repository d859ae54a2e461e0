# A directory may depend only on directories that precede it in this list.
foreach(directory base log pages reference execution)
  add_subdirectory(${directory})
endforeach()
kintsugi_library(storage kintsugi_storage_execution kintsugi_storage_log)
