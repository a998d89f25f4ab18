#include "common/core/errors.hpp"
#include "planning/scl/example_station.hpp"
#include "planning/scl/source_listing.hpp"

// The input is an SCL file, and then a mapping that starts at its header.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  const std::size_t mapping_offset = std::min(text.find("signal,"), size);
  const wabp::SubstationDaemonConfig config = wabp::make_scd_example_config();
  try {
    const wabp::SclModel model = wabp::parse_scl(text.substr(0, mapping_offset), "fuzz.scd");
    wabp::format_source_listing(model);
    const wabp::SignalMapping mapping =
        wabp::parse_signal_mapping(text.substr(mapping_offset), "fuzz.csv", model, config.substation);
    wabp::import_equipment(model, mapping, config, {.interface = "eth1"});
  } catch (const wabp::InputError&) {
  }
  return 0;
}
