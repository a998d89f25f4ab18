#include "common/core/errors.hpp"
#include "platform/config/config_validation.hpp"
#include "platform/config/toml_reader.hpp"

namespace {

template <class Config>
void read_config(const toml::table& document) {
  Config config;
  wabp::TomlTableReader(document).read_members(config);
  wabp::validate_config(config, document);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    const toml::table document = wabp::parse_toml_text({reinterpret_cast<const char*>(data), size}, "config.toml");
    (document.contains("master") ? read_config<wabp::MasterDaemonConfig>
                                 : read_config<wabp::SubstationDaemonConfig>)(document);
  } catch (const wabp::InputError&) {
  }
  return 0;
}
