#include "platform/adapters/iec61850/sampled_values_source.hpp"
#include "platform/adapters/test_station.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  static SampledValuesSource source(make_test_station(),
                                    [] {
                                      SampledValuesConfig config = make_stream_config("MU01", 4000);
                                      config.inputs[1].second_sv_id = "MU02";
                                      return config;
                                    }(),
                                    {"feeder"});
  static Timestamp now{1'700'000'000s};
  now += 250us;
  source.on_frame({data, size}, now);
  source.read_measurement(now);
  decode_sampled_values({data, size});
  return 0;
}
