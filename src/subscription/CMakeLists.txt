kintsugi_library(subscription kintsugi_catalog ${libpq_path})
