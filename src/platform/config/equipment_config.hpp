#pragma once

#include <array>
#include <boost/describe/class.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/core/enum_names.hpp"
#include "common/core/identifiers.hpp"
#include "common/core/time.hpp"

// See docs/equipment.md. Fields of IEC 61850 keep the standard's names.
namespace wabp {

/// Measurements from, and trips to, a grid simulator.
struct SimulatedEquipmentConfig {
  /// "host:port" of the area's distributor.
  std::string distributor_address;
  /// Seeds the noise and the instrument errors.
  std::int64_t seed = 0;
  /// The share of the CTs that have one core instead of two, drawn from `seed`.
  double one_core_percent = 0;
  /// The substation's terminals in the simulator, if a grid change has made them differ from its own.
  std::optional<std::vector<TerminalId>> terminal_ids;
};
BOOST_DESCRIBE_STRUCT(SimulatedEquipmentConfig, (), (distributor_address, seed, one_core_percent, terminal_ids))

/// The order in which the phases reach their peaks. With `acb`, phases B and C of every input are exchanged.
enum class PhaseRotation : std::uint8_t { abc, acb };
BOOST_DESCRIBE_ENUM(PhaseRotation, abc, acb)

/// Three sampled phases: the voltages of `bus`, or the currents of `terminal`.
struct InstrumentInput {
  std::optional<std::string> bus;
  std::optional<std::string> terminal;
  /// Multiplies the primary values; -1 reverses the polarity.
  double scale = 1;
  /// The same for the CT's second core. Default: `scale`.
  std::optional<double> second_scale;
};
BOOST_DESCRIBE_STRUCT(InstrumentInput, (), (bus, terminal, scale, second_scale))

struct SampledValuesInput : InstrumentInput {
  std::string sv_id;
  /// If set, a stream with another revision is invalid.
  std::optional<std::uint32_t> conf_rev;
  /// Index of phase A in the data set. Default: 0 for a terminal and 4 for a bus, as in 9-2LE.
  std::optional<std::uint8_t> first_index;
  /// Either one gives the CT a second core. The other defaults to the first core's value.
  std::optional<std::string> second_sv_id;
  std::optional<std::uint8_t> second_first_index;
  /// Default: `conf_rev` if both cores are in one stream.
  std::optional<std::uint32_t> second_conf_rev;
};
BOOST_DESCRIBE_STRUCT(SampledValuesInput, (InstrumentInput),
                      (sv_id, conf_rev, first_index, second_sv_id, second_first_index, second_conf_rev))

struct SampledValuesConfig {
  std::string interface;
  /// Samples a second.
  std::uint16_t sample_rate = 4000;
  /// A tick waits this long for the slowest stream.
  Duration max_delay = 5ms;
  /// Accepts any smpSynch but 0, for first-edition merging units, which send 1 even with a global clock. It is off
  /// because a local clock does not align the two ends of a line (journal/phasor-estimator.md).
  bool accepts_local_clock = false;
  std::vector<SampledValuesInput> inputs;
  PhaseRotation phase_rotation = PhaseRotation::abc;
};
BOOST_DESCRIBE_STRUCT(SampledValuesConfig, (),
                      (interface, sample_rate, max_delay, accepts_local_clock, inputs, phase_rotation))

struct ComtradeInput : InstrumentInput {
  /// The analog channels of phases A, B and C, counted from 1.
  std::array<std::size_t, 3> channels{};
  /// The status channel that is 1 while the terminal's breaker is closed.
  std::optional<std::size_t> closed_channel;
  /// The analog channels of the CT's second core.
  std::optional<std::array<std::size_t, 3>> second_channels;
};
BOOST_DESCRIBE_STRUCT(ComtradeInput, (InstrumentInput), (channels, closed_channel, second_channels))

struct ComtradeReplayConfig {
  std::filesystem::path file;
  /// The first sample is replayed `start_offset` after this Unix time.
  std::uint32_t start_unix_s = 0;
  Duration start_offset{};
  std::vector<ComtradeInput> inputs;
  /// A record cannot respond to a trip, so what follows one may look like a breaker failure. Has no effect with
  /// `goose_trips`.
  bool stops_after_trip = true;
  PhaseRotation phase_rotation = PhaseRotation::abc;
};
BOOST_DESCRIBE_STRUCT(ComtradeReplayConfig, (),
                      (file, start_unix_s, start_offset, inputs, stops_after_trip, phase_rotation))

struct GooseTripConfig {
  /// Begins an element of `terminals` whose boolean is always false.
  static constexpr std::string_view kSparePrefix = "spare: ";

  std::string interface;
  std::string destination = "01:0C:CD:01:00:01";
  std::uint16_t appid = 1;
  /// Without it, frames are untagged.
  std::optional<std::uint16_t> vlan_id;
  std::uint8_t vlan_priority = 4;
  std::string gocb_ref;
  std::string dat_set;
  std::string go_id;
  std::uint32_t conf_rev = 1;
  /// The terminal of each boolean in the data set. Default: all, in the substation's order.
  std::vector<std::string> terminals;
  Duration pulse = 150ms;
  Duration min_interval = 2ms;
  Duration max_interval = 1s;
  /// Extends a trip-path test to the subscribers of a second control block. It is off because someone must first check
  /// that no breaker acts on that block (journal/goose-trips.md).
  bool sends_test_frames = false;
  /// Default: `gocb_ref` with the suffix "Test", and `appid`.
  std::optional<std::string> test_gocb_ref;
  std::optional<std::uint16_t> test_appid;
  /// Adds a control block with each breaker's lockout, in the order of `terminals`.
  std::optional<std::string> lockout_gocb_ref;
  /// Default: `dat_set` with the suffix "Lockout", and `appid`.
  std::optional<std::string> lockout_dat_set;
  std::optional<std::uint16_t> lockout_appid;
};
BOOST_DESCRIBE_STRUCT(GooseTripConfig, (),
                      (interface, destination, appid, vlan_id, vlan_priority, gocb_ref, dat_set, go_id, conf_rev,
                       terminals, pulse, min_interval, max_interval, sends_test_frames, test_gocb_ref, test_appid,
                       lockout_gocb_ref, lockout_dat_set, lockout_appid))

struct GoosePositionInput {
  /// The breaker. Empty with `disconnector`.
  std::string terminal;
  std::string gocb_ref;
  /// Default: that of the first usable message.
  std::optional<std::uint32_t> conf_rev;
  /// Index in the data set of a double-point position, or of a boolean that is true while the breaker is closed.
  /// Each member of a structure counts.
  std::size_t entry_index = 0;
  /// Default: the next entry, if it is a quality.
  std::optional<std::size_t> quality_index;
  /// The name of an element of TerminalConfig::disconnectors.
  std::optional<std::string> disconnector;
};
BOOST_DESCRIBE_STRUCT(GoosePositionInput, (), (terminal, gocb_ref, conf_rev, entry_index, quality_index, disconnector))

struct GoosePositionConfig {
  std::string interface;
  std::vector<GoosePositionInput> inputs;
  /// Each is a boolean that is true while a relay trips the breaker of `terminal`. A breaker has none, or two to eight.
  std::optional<std::vector<GoosePositionInput>> trip_inputs;
};
BOOST_DESCRIBE_STRUCT(GoosePositionConfig, (), (interface, inputs, trip_inputs))

/// Has exactly one of `simulated`, `sampled_values` and `comtrade`.
struct EquipmentConfig {
  std::optional<SimulatedEquipmentConfig> simulated;
  std::optional<SampledValuesConfig> sampled_values;
  std::optional<ComtradeReplayConfig> comtrade;
  std::optional<GooseTripConfig> goose_trips;
  std::optional<GoosePositionConfig> goose_positions;
  /// Feeders without an input, whose current is taken to balance their bus. Such a bus is not protected.
  std::vector<std::string> unmetered_feeders;
};
BOOST_DESCRIBE_STRUCT(EquipmentConfig, (),
                      (simulated, sampled_values, comtrade, goose_trips, goose_positions, unmetered_feeders))

}  // namespace wabp
