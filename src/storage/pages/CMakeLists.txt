kintsugi_library(storage_pages kintsugi_storage_base third_party::lz4 third_party::sqlite)
