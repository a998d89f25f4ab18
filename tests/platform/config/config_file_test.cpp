#include "platform/config/config_file.hpp"

#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>

#include "common/core/errors.hpp"
#include "platform/config/toml_reader.hpp"
#include "platform/config/toml_writer.hpp"
#include "support/input_error_matcher.hpp"
#include "support/temporary_directory.hpp"

namespace wabp {
namespace {

namespace fs = std::filesystem;

class ConfigFile : public testing::Test {
 protected:
  MasterDaemonConfig read_edited_example(const std::string& original = "", const std::string& replacement = "") const {
    const std::string text = directory.read_file(WABP_SOURCE_DIRECTORY "/tests/platform/config/data/master.toml");
    return read_master_config(
        directory.write_file("master.toml", boost::replace_first_copy(text, original, replacement)));
  }

  SubstationDaemonConfig make_substation_example() const {
    const MasterDaemonConfig example = read_edited_example();
    SubstationDaemonConfig config{.substation = {.name = "Ål \"der\" \\\n",
                                                 .areas = {example.master.area},
                                                 .buses = {{.base_kv = 230}},
                                                 .terminals = {{.remote_substations = {NodeId{1}},
                                                                .charging_susceptance_pu = 1e-7,
                                                                .ratio = 0.1 + 0.2}},
                                                 .zones = example.master.zones},
                                  .runtime = example.runtime};
    config.runtime.peers.front().id = example.master.id;
    config.substation.zones.front().alternate_settings = ZoneSettings{.trip_delay = 1234567ns};
    return config;
  }

  TemporaryDirectory directory;
  fs::path file = directory.get_path() / "node.toml";
};

TEST_F(ConfigFile, OutstationNeedsAnAddressAndItsClients) {
  const auto read_outstation = [&](const std::string& keys) {
    return read_edited_example("[runtime]", "[outstation]\n" + keys + "\n[runtime]").outstation;
  };
  const std::string address = "listen_address = '127.0.0.1:2404'\n";
  const std::string clients = "allowed_clients = ['127.0.0.2']\n";
  EXPECT_FALSE(read_edited_example().outstation);
  EXPECT_EQ(read_outstation(address + clients + "common_address = 7").value().common_address, 7);
  for (const auto& [keys, expected] : std::map<std::string, std::string>{
           {address, "allowed_clients"},
           {clients, "listen_address"},
           {"listen_address = 'localhost:2404'\n" + clients, "master.toml:26: listen_address"},
           {address + "allowed_clients = ['127.0.0.0/8']", "127.0.0.0/8"},
           {address + clients + "common_address = 65535", "master.toml:28: common_address"}}) {
    EXPECT_THAT(([&, text = keys] { read_outstation(text); }), throws_input_error(expected));
  }
}

TEST_F(ConfigFile, ReadsValuesDefaultsAndRelativePaths) {
  const MasterDaemonConfig config = read_edited_example("version", "\xEF\xBB\xBF# Comment\r\nversion");
  EXPECT_EQ(config.master.area.timing.command_deadline, 14500us);
  EXPECT_EQ(config.master.area.timing.window_length, TimingSettings{}.window_length);
  EXPECT_EQ(config.master.zones.at(0).settings, ZoneSettings{.pickup_milli_pu = 250});
  EXPECT_EQ(config.runtime.data_directory, directory.get_path() / "data");
}

TEST_F(ConfigFile, ReceiveRingKeyOfEarlierReleasesIsAccepted) {
  EXPECT_EQ(read_edited_example("[runtime]", "[runtime]\nreceive_ring = true").runtime.receive_ring, true);
}

TEST_F(ConfigFile, ConfigurationOfTheOtherDaemonIsNamedAsSuch) {
  EXPECT_THAT([] { read_substation_config(WABP_SOURCE_DIRECTORY "/tests/platform/config/data/master.toml"); },
              throws_input_error("master.toml:3: [master]: this is a configuration for wabp-master"));
}

TEST_F(ConfigFile, ErrorsNameFileLineAndValue) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"version = 1", "version = 2", "master.toml:1: version = 2: this program reads version 1"},
      {"id = 2\n", "\n", "master.toml:3: id is not set"},
      {"id = 2", "id = 70000", "master.toml:4: id = 70000: expected an integer from 0 to 65535"},
      {"id = 2", "id = 2.5", "master.toml:4: id = 2.5: expected an integer"},
      {"id = 2", "id = 1", "master.toml:4: id = 1: not an element of master.area.masters"},
      {"[2, 3]", "[2]", "master.toml:9: masters = [ 2 ]: expected at least 2 elements"},
      {"[2, 3]", "[2, 2]", "master.toml:9: masters = 2: area 0 lists this node twice"},
      {"[0]", "[0, 9]", "master.toml:10: witnesses = 9"},
      {"deadline_ms", "deadline", "master.toml:14: command_deadline = 14.5: unknown key"},
      {"14.5", "-1", "master.toml:14: command_deadline_ms = -1: must not be negative"},
      {"14.5", "nan", "master.toml:14: command_deadline_ms = nan"},
      {"14.5", "14,5", "master.toml:14: "},
      {"\"line\"", "\"cable\"", "master.toml:19: kind = \"cable\": expected one of line, "},
      {"substation = 1", "substation = 8", "master.toml:21: substation = 8"},
      {"{ id = 3", "{ id = 4", "master.toml:29: peers = [{...}]: the address of node 3 is missing"},
  };
  for (const auto& error_case : cases) {
    EXPECT_THAT([&] { read_edited_example(error_case[0], error_case[1]); }, throws_input_error(error_case[2]));
  }
}

TEST_F(ConfigFile, MalformedAddressIsRejectedWithItsLine) {
  for (const std::string address : {"127.0.0.1", ":80", " 127.0.0.1:80", "127.0.0.1\u00A0:80", "127.0.0.256:80",
                                    "127.0.0.010:80", "http://localhost:80"}) {
    EXPECT_THAT([&] { read_edited_example("127.0.0.1:7002", address); }, throws_input_error("master.toml:26: listen_"));
    EXPECT_THAT([&] { read_edited_example("127.0.0.1:7001", address); }, throws_input_error("master.toml:31: address"));
    const std::string admin = fmt::format("[admin]\nlisten_address = '{}'\n[runtime]", address);
    EXPECT_THAT([&] { read_edited_example("[runtime]", admin); }, throws_input_error("master.toml:26: listen_address"));
    SubstationDaemonConfig config = make_substation_example();
    config.equipment.simulated = {.distributor_address = address};
    write_config_file(file, config);
    EXPECT_THAT([&] { read_substation_config(file); }, throws_input_error(": distributor_address = "));
  }
  for (const std::string address : {"0.0.0.0:0", "127.000.000.001:80", "master_1.area-0.example:80"}) {
    EXPECT_EQ(read_edited_example("127.0.0.1:7002", address).runtime.listen_address, address);
  }
}

TEST_F(ConfigFile, LockoutResetMustOutlastTheOpeningOfABreaker) {
  SubstationDaemonConfig config = make_substation_example();
  config.substation.measurement.lockout_reset = 200ms;
  write_config_file(file, config);
  EXPECT_EQ(read_substation_config(file).substation.measurement.lockout_reset, 200ms);
  config.substation.measurement.lockout_reset = 199ms;
  write_config_file(file, config);
  EXPECT_THAT([&] { read_substation_config(file); }, throws_input_error("lockout_reset_ms = 199"));
}

TEST_F(ConfigFile, BreakerFailureTimeoutMustOutlastTheOpeningOfABreaker) {
  SubstationDaemonConfig config = make_substation_example();
  config.substation.measurement.breaker_failure_timeout = 60ms;
  write_config_file(file, config);
  EXPECT_EQ(read_substation_config(file).substation.measurement.breaker_failure_timeout, 60ms);
  config.substation.measurement.breaker_failure_timeout = 59ms;
  write_config_file(file, config);
  EXPECT_THAT([&] { read_substation_config(file); }, throws_input_error("breaker_failure_timeout_ms = 59"));
}

TEST_F(ConfigFile, AuthorityTimersThatLeaveNoHolderAreRejected) {
  const auto read_timers = [&](const AuthoritySettings& settings) {
    SubstationDaemonConfig config = make_substation_example();
    config.substation.areas.front().authority = settings;
    write_config_file(file, config);
    read_substation_config(file);
  };
  EXPECT_NO_THROW(read_timers({.bid_interval = 5ms, .failure_timeout = 25ms, .clock_error_bound = 2ms}));
  EXPECT_NO_THROW(read_timers({.grant_margin = 9ms, .clock_error_bound = 5ms}));
  const auto expect_rejection = [&](const AuthoritySettings& settings, const std::string& text) {
    EXPECT_THAT([&] { read_timers(settings); }, throws_input_error(text));
  };
  expect_rejection({.bid_interval = 6ms, .failure_timeout = 25ms}, "bid_interval_ms = 6");
  expect_rejection({.clock_error_bound = 3ms}, "clock_error_bound_ms = 3");
  expect_rejection({.grant_margin = 60ms, .clock_error_bound = 6ms}, "clock_error_bound_ms = 6");
}

TEST_F(ConfigFile, FormerAreaWithoutARevisionIsRejected) {
  EXPECT_NO_THROW(read_edited_example("settings =", "former_areas = [{ area = 1, until_revision = 1 }]\nsettings ="));
  EXPECT_THAT([&] { read_edited_example("settings =", "former_areas = [{ area = 1 }]\nsettings ="); },
              throws_input_error("master.toml:23: until_revision is not set"));
}

TEST_F(ConfigFile, EndsMustPartitionTheTerminalsAndBreakersOfTheirZone) {
  const auto read_ends = [&](const std::string& second_end) {
    read_edited_example("settings =", "ends = [{ terminals = [0], breakers = [0] }" + second_end + "]\nsettings =");
  };
  EXPECT_NO_THROW(read_ends(", { terminals = [1], breakers = [1] }"));
  EXPECT_THAT([&] { read_ends(""); }, throws_input_error("expected 2 to 4 ends"));
  EXPECT_THAT([&] { read_ends(", { terminals = [0], breakers = [1] }"); },
              throws_input_error("master.toml:23: terminals = 0: not among the zone's terminals, or listed twice"));
  EXPECT_THAT([&] { read_ends(", { terminals = [1], breakers = [] }"); }, throws_input_error("at least one element"));
}

TEST_F(ConfigFile, DeadStationZoneNeedsAValidDelayAndATerminalAtEachFarEnd) {
  const auto validate_zone = [&](const std::function<void(ZoneConfig&)>& edit_zone) {
    MasterDaemonConfig config = read_edited_example();
    ZoneConfig& zone = config.master.zones.front();
    const ZoneTerminal far = zone.terminals.at(0);
    zone.kind = ZoneKind::dead_station;
    zone.dead_station = {zone.terminals.at(1).substation, 250ms, 0, {{far.terminal, far.substation}}};
    zone.terminals.clear();
    zone.breakers = {far};
    edit_zone(zone);
    read_master_config(directory.write_file("master.toml", "version = 1\n" + format_toml_table(config)));
  };
  EXPECT_NO_THROW(validate_zone([](ZoneConfig&) {}));
  EXPECT_THAT([&] { validate_zone([](ZoneConfig& zone) { zone.dead_station->delay = 10ms; }); },
              throws_input_error("expected 50 to 1000"));
  EXPECT_THAT([&] { validate_zone([](ZoneConfig& zone) { zone.dead_station->far_terminals.clear(); }); },
              throws_input_error("expected a terminal in each substation"));
  EXPECT_THAT([&] { validate_zone([](ZoneConfig& zone) { zone.dead_station.reset(); }); },
              throws_input_error("expected exactly in a zone of the kind dead_station"));
}

TEST_F(ConfigFile, OppositeTerminalNeedsAMeasuredOneAndIsNoBreaker) {
  SubstationDaemonConfig config = make_substation_example();
  const auto read_written = [&] {
    write_config_file(file, config);
    read_substation_config(file);
  };
  config.substation.terminals.push_back({.id = TerminalId{5}, .opposite_of = TerminalId{0}});
  EXPECT_NO_THROW(read_written());
  config.substation.zones.front().breakers.front().terminal = TerminalId{5};
  EXPECT_THAT(read_written, throws_input_error("terminal = 5: this terminal has opposite_of"));
  config.substation.terminals.back().opposite_of = TerminalId{5};
  EXPECT_THAT(read_written, throws_input_error("opposite_of = 5: expected a terminal of this substation"));
}

TEST_F(ConfigFile, SubstationConfigRoundTrips) {
  const SubstationDaemonConfig expected = make_substation_example();
  write_config_file(file, expected);
  const SubstationDaemonConfig actual = read_substation_config(file);
  EXPECT_EQ(format_toml_table(actual), format_toml_table(expected));
  EXPECT_EQ(actual.substation.name, expected.substation.name);
  EXPECT_EQ(actual.substation.terminals.at(0).ratio, 0.1 + 0.2);
  EXPECT_EQ(actual.substation.zones.at(0).alternate_settings, expected.substation.zones.at(0).alternate_settings);
}

TEST_F(ConfigFile, ReadingForOneZoneSkipsTheOthers) {
  MasterDaemonConfig config = read_edited_example();
  config.master.zones.push_back(config.master.zones.front());
  config.master.zones.front().id = ZoneId{5};
  write_config_file(file, config);
  config.master.zones.pop_back();
  EXPECT_EQ(format_toml_table(read_master_config_for_zone(file, ZoneId{5})), format_toml_table(config));
}

TEST_F(ConfigFile, TerminalOnAnUnknownBusIsRejected) {
  SubstationDaemonConfig config = make_substation_example();
  config.substation.terminals.at(0).bus = BusId{5};
  write_config_file(file, config);
  EXPECT_THAT([&] { read_substation_config(file); }, throws_input_error("bus = 5: no element of substation.buses"));
}

TEST_F(ConfigFile, AZoneWhoseEvidenceFitsNoCommandIsRejected) {
  MasterDaemonConfig config = read_edited_example();
  ZoneConfig& zone = config.master.zones.at(0);
  zone.kind = ZoneKind::bus;
  zone.terminals.clear();
  for (const std::uint32_t terminal : {10, 11, 12, 13}) {
    zone.terminals.push_back({TerminalId{terminal}, NodeId{0}});
  }
  zone.breakers = zone.terminals;
  write_config_file(file, config);
  EXPECT_NO_THROW(read_master_config(file));
  zone.breakers.push_back({TerminalId{14}, NodeId{1}});
  write_config_file(file, config);
  EXPECT_THAT([&] { read_master_config(file); },
              throws_input_error("4 terminals of the zone are in other substations"));
}

TEST_F(ConfigFile, KeyWithTooManyPartsIsRejected) {
  for (const std::string part : {"a", "\"a,=#\\\"\"", " 'a\' "}) {
    std::string key = part;
    for (int index = 0; index < 50'000; ++index) {
      key += "." + part;
    }
    for (const std::string& line : {key + " = 1", "[" + key + "]", R"(x = { y = """a"""", )" + key + " = 1 }"}) {
      directory.write_file(file, "# it's\n" + line);
      EXPECT_THAT([&] { read_master_config(file); }, throws_input_error("node.toml:2: the key"));
    }
  }
}

TEST(TomlReader, DotsOutsideKeysAreUnlimited) {
  const std::string dots(100, '.');
  std::string numbers;
  for (int index = 0; index < 100; ++index) {
    numbers += "0.5, ";
  }
  const std::string text = fmt::format("# {0}\na = \"\\\"{0}\"\nb = '''\n'{0}'''\nc = [{1}]\n", dots, numbers);
  EXPECT_EQ(parse_toml_text(text, "t.toml").size(), 3);
}

TEST_F(ConfigFile, KeyFileRoundTripsAndIsPrivate) {
  directory.write_file(file, "an earlier, world-readable file");
  write_key_file(file, {{.peer = NodeId{4}, .key = {1, 0xAB}, .alternate_key = Key{0, 2}}});
  EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  const PeerKey key = read_key_file(file).at(0);
  EXPECT_EQ(key.peer, NodeId{4});
  EXPECT_EQ(key.key, (Key{1, 0xAB}));
  EXPECT_EQ(key.alternate_key, (Key{0, 2}));
  const RuntimeConfig runtime{.peers = {{.id = NodeId{5}}}, .key_file = file};
  EXPECT_THAT([&] { read_peer_keys(runtime); }, throws_input_error("no key for the peer with id = 5"));
  fs::permissions(file, fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT([&] { read_key_file(file); }, throws_input_error("mode 0604"));
}

TEST_F(ConfigFile, MalformedKeyIsNotEchoed) {
  write_key_file(file, {});
  directory.write_file(file, "version = 1\n[[peers]]\nid = 0\nkey = \"0123abcd\"\n");
  EXPECT_THAT([&] { read_key_file(file); }, testing::ThrowsMessage<InputError>(testing::EndsWith(
                                                "node.toml:4: key has 8 characters: expected 32 hexadecimal digits")));
}

}  // namespace
}  // namespace wabp
