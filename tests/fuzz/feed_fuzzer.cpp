#include "platform/adapters/simulated/feed_datagram.hpp"
#include "platform/adapters/simulated/feed_receiver.hpp"
#include "platform/adapters/simulated/simulated_source.hpp"
#include "testbed/feed/replica_status.hpp"
#include "testbed/feed/sequenced_input.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  const std::optional<FeedDatagram> datagram = decode_feed_datagram({data, size});
  if (datagram && std::holds_alternative<InputBatch>(datagram->message)) {
    for (Decoder decoder(datagram->payload); !decoder.is_at_end();) {
      decoder.read_value<SequencedInput>();
    }
  }
  if (datagram && std::holds_alternative<ReplicaReport>(datagram->message)) {
    Decoder(datagram->payload).read_value<ReplicaStatus>();
  }
  if (!datagram || !std::holds_alternative<FeedBatch>(datagram->message)) {
    return 0;
  }
  SimulatedSource source({.bus_count = 1, .terminal_count = 1, .has_second_core = {true}});
  FeedReceiver receiver(0);
  receiver.on_batch(std::get<FeedBatch>(datagram->message), datagram->payload, [&](const StationUpdate& update) {
    source.add_update(update);
    source.follow_clock_offset(update.clock_offset);
  });
  source.set_horizon(receiver.get_horizon());
  const Tick now{1'700'000'000s};
  source.read_measurement(now);
  source.get_wakeup_time(now);
  return 0;
}
