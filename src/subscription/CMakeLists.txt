kintsugi_library(subscription kintsugi_catalog kintsugi_io ${libpq_path})
