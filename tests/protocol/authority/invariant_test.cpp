#include "common/core/invariant.hpp"

#include <gmock/gmock.h>

#include "protocol/authority/area_fixture.hpp"

namespace wabp {
namespace {

class AuthorityInvariant : public AreaFixture {
 protected:
  void send_command(std::size_t master, Epoch epoch, Duration delay = {}) {
    area.get_master(master).on_command_sent(epoch, area.get_time() + 15ms, area.get_time() + delay);
  }

  Epoch get_bid_epoch(std::size_t master) { return area.get_master(master).get_bid_epoch(); }
};

TEST_F(AuthorityInvariant, CommandNeedsTheSendersEpochAndItsGrants) {
  const auto throws_error = [](const char* text) {
    return testing::ThrowsMessage<InvariantError>(testing::HasSubstr(text));
  };
  EXPECT_NO_THROW(send_command(kPrimary, get_bid_epoch(kPrimary)));
  EXPECT_THAT([&] { send_command(kPrimary, get_bid_epoch(kPrimary), 50ms); }, throws_error("outside its grants"));
  EXPECT_THAT([&] { send_command(kSecondary, get_bid_epoch(kPrimary)); }, throws_error("this master bids epoch"));
  EXPECT_THROW(send_command(kSecondary, get_bid_epoch(kSecondary)), InvariantError);
}

}  // namespace
}  // namespace wabp
