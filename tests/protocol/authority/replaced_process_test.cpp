#include "protocol/authority/area_fixture.hpp"
#include "protocol/authority/serial.hpp"

namespace wabp {
namespace {

/// The primary holds authority in its second process, and its first process is frozen. TestArea checks exclusion.
class ReplacedProcess : public AreaFixture {
 protected:
  void SetUp() override {
    area.enable_watchdogs();
    AreaFixture::SetUp();
    first_epoch = area.get_master(kPrimary).get_bid_epoch();
    area.swap_processes(kPrimary);
    area.run_for(2s);
    ASSERT_TRUE(area.get_master(kSecondary).request_handover(area.get_time()));
    area.run_for(1s);
    ASSERT_EQ(area.find_holder(), kPrimary);
    area.alter_message = [this](std::size_t sender, AuthorityMessage& message) {
      if (const auto* grant = std::get_if<PeerGrant>(&message); grant != nullptr && sender == kPrimary) {
        granted_until = std::max(granted_until, grant->until);
      }
    };
  }

  Epoch first_epoch{};
  Timestamp granted_until;
};

TEST_F(ReplacedProcess, StoppingTheFrozenProcessGrantsNoPresentInstant) {
  const Timestamp stopped_at = area.get_time();
  const std::size_t handover_count = count_handovers();
  area.stop_frozen_process(kPrimary);
  EXPECT_EQ(measure_vacancy(200ms), Duration{});
  EXPECT_LT(granted_until, stopped_at);
  EXPECT_EQ(count_handovers(), handover_count);
}

TEST_F(ReplacedProcess, AProcessThatRegainsTheAddressWaitsForTheOtherWatchdogsGrantsToExpire) {
  area.kill_node(kSecondary);
  area.swap_processes(kPrimary);
  area.stop_frozen_process(kPrimary);
  area.run_for(1s);
  ASSERT_GT(granted_until, area.get_time() - 1s);
  ASSERT_EQ(area.find_holder(), kPrimary);
  EXPECT_GT(to_underlying(get_last_start().epoch), to_underlying(make_serial<Epoch>(granted_until, 0)));
}

TEST_F(ReplacedProcess, AGrantForASupersededEpochIsVoid) {
  const Timestamp now = area.get_time();
  const AreaConfig& config = area.get_config();
  const Envelope envelope{config.masters[0], now, now};
  const PeerGrant grant{config.id, first_epoch, now - 1ms, now + kPeerGrantLength, HandoverCause::holder_silent};
  area.get_master(kSecondary).on_message(envelope, grant, now);
  area.get_substation(kTarget).on_message(envelope, grant, now);
  EXPECT_FALSE(area.get_master(kSecondary).get_held_epoch(now));
  EXPECT_FALSE(area.get_substation(kTarget).is_epoch_held(make_serial<Epoch>(now - 1ms, 1), now));
}

}  // namespace
}  // namespace wabp
