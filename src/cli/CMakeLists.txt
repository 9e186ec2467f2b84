pairstore_add_library(cli
  pairstore_config
  CLI11::CLI11
  nlohmann_json::nlohmann_json)
target_compile_definitions(pairstore_cli PRIVATE PAIRSTORE_VERSION="${PROJECT_VERSION}")
