#include "wire/frame_packing.hpp"

#include <gtest/gtest.h>

#include "core/random.hpp"

namespace wabp {
namespace {

std::vector<Frame> read_frames(ByteSpan payload) {
  std::vector<std::uint8_t> datagram(kHeaderSize + payload.size() + kMacSize);
  std::ranges::copy(payload, datagram.begin() + kHeaderSize);
  std::vector<Frame> frames;
  MessageReader reader(datagram);
  for (Message message; reader.read_message(message);) {
    frames.push_back(std::get<Frame>(message));
  }
  return frames;
}

void advance_frame(Frame& frame, Random& random) {
  frame.tick += random.draw_bernoulli(0.9) ? 1ms : 2ms;
  frame.epoch = random.draw_bernoulli(0.9) ? frame.epoch : Epoch{random.draw_bits()};
  for (TaggedRecord& tagged : frame.records) {
    tagged.record.flags = random.draw_index(256);
    tagged.record.currents.mantissas[0] = static_cast<std::int16_t>(random.draw_index(1000));
    const bool has_voltages = random.draw_bernoulli(0.5);
    tagged.record.currents.overcurrent_phases = has_voltages ? kHasVoltagesBit : 0;
    tagged.record.voltages =
        has_voltages ? BranchVoltages{.mantissas = tagged.record.currents.mantissas} : BranchVoltages{};
    tagged.record.rising_current =
        random.draw_bernoulli(0.2) ? std::optional(RisingCurrent{{{{tagged.record.flags}, {2}, {1}}}}) : std::nullopt;
    tagged.tags = {Tag{tagged.record.flags}};
    if (random.draw_bernoulli(0.03)) {
      tagged.record.checkpoints = {
          {.change_offset_ms = static_cast<std::uint8_t>(random.draw_index(kCheckpointInterval.count() + 1)),
           .voltage_angle = has_voltages ? VoltageAngle::encode(tagged.record.flags, 6, true) : VoltageAngle{}}};
    }
    tagged.record.has_bus_mismatch ^= random.draw_bernoulli(0.01);
    const bool has_line_voltages = tagged.record.line_voltages.has_value() != random.draw_bernoulli(0.01);
    const LineVoltages line_voltages{{static_cast<std::int8_t>(tagged.record.flags)}};
    tagged.record.line_voltages = has_line_voltages ? std::optional(line_voltages) : std::nullopt;
    tagged.record.current_step = {tagged.record.has_voltage_angles() ? tagged.record.flags : std::uint8_t{}};
  }
}

TEST(FramePackingTest, RestoresEveryPackedFrame) {
  Random random(1);
  FramePacker packer;
  Frame frame;
  frame.records.resize(4);
  for (int datagram_index = 0; datagram_index < 200; ++datagram_index) {
    std::vector<Frame> expected;
    for (; packer.append_frame(frame); advance_frame(frame, random)) {
      expected.push_back(frame);
    }
    EXPECT_TRUE(
        std::ranges::equal(read_frames(packer.take_payload()), expected, [](const Frame& left, const Frame& right) {
          return left.tick == right.tick && left.epoch == right.epoch && left.records == right.records;
        }));
  }
}

TEST(FramePackingTest, RejectsAContinuationWithoutAFrame) {
  EXPECT_TRUE(read_frames(std::array{kContinuationTypeCode}).empty());
}

}  // namespace
}  // namespace wabp
