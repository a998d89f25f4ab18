#include <boost/algorithm/string/replace.hpp>

#include "planning/grid/grid_fixtures.hpp"
#include "planning/grid/psse_reader.hpp"

namespace wabp {
namespace {

using RawEdits = std::vector<std::pair<std::string, std::string>>;

std::string get_raw_path(int version) {
  return WABP_SOURCE_DIRECTORY "/tests/fuzz/corpus/psse/version" + std::to_string(version) + ".raw";
}

/// Reads the test case with the first text of each of `edits` replaced by the second.
GridModel read_raw_case(const RawEdits& edits, int version = 33) {
  std::string source = read_input_file(get_raw_path(version));
  for (const auto& [old_text, new_text] : edits) {
    EXPECT_THAT(source, testing::HasSubstr(old_text));
    boost::replace_all(source, old_text, new_text);
  }
  return complete_grid(parse_psse_case(source, "case.raw"));
}

Branch read_raw_branch(const RawEdits& edits, std::string_view name = "transformer 2-3 ckt 1") {
  const GridModel grid = read_raw_case(edits);
  return get_named(grid.branches, name);
}

auto has_raw_note(const std::string& text) { return testing::Contains(testing::HasSubstr(text)); }

class PsseVersion : public testing::TestWithParam<int> {
 protected:
  GridModel grid_ = import_grid(get_raw_path(GetParam())).grid;
};

INSTANTIATE_TEST_SUITE_P(Raw, PsseVersion, testing::Values(33, 35));

TEST_P(PsseVersion, ReadsInjections) {
  EXPECT_EQ(grid_.frequency_hz, 50);
  EXPECT_NEAR(std::abs(get_named(grid_.buses, "BEL 3").load_pu - std::complex(0.5, 0.15)), 0, 1e-12);
  EXPECT_EQ(get_named(grid_.buses, "BEL 3").shunt_pu, std::complex(0.0, 0.15));
  EXPECT_EQ(get_named(grid_.buses, "CAR 5").load_pu, std::complex(0.3, 0.05));
  EXPECT_EQ(get_named(grid_.buses, "CAR 6").shunt_pu, std::complex(0.0, -0.2));
  EXPECT_EQ(get_named(grid_.buses, "CAR 4").load_pu, 0.0);
  EXPECT_THAT(find_feeder_buses(grid_), testing::Each(true));
  ASSERT_EQ(grid_.sources.size(), 1);
  EXPECT_EQ(grid_.sources[0].active_power_pu, 0.8);
  EXPECT_EQ(grid_.sources[0].voltage_setpoint_pu, 1.03);
  EXPECT_DOUBLE_EQ(grid_.sources[0].subtransient_impedance_pu.imag(), 0.06);
}

TEST_P(PsseVersion, ConvertsLinesAndReactorsTo100Mva) {
  const Branch& line = get_named(grid_.branches, "line 1-2 ckt 1");
  EXPECT_EQ(line.sections[0].impedance_pu, Impedance(0.002, 0.02));
  EXPECT_EQ(line.sections[0].susceptance_pu, 0.5);
  EXPECT_EQ(line.rating_mva, 900);
  EXPECT_EQ(line.ends.at(0).reactor_pu, 0);
  EXPECT_EQ(line.ends.at(1).reactor_pu, 0.6);
}

TEST_P(PsseVersion, ReadsTransformers) {
  const Branch& two = get_named(grid_.branches, "transformer 2-3 ckt 1");
  EXPECT_DOUBLE_EQ(two.ratio, 1.05 / 1.1);
  EXPECT_DOUBLE_EQ(two.sections[0].impedance_pu.imag(), 0.05 * 1.1 * 1.1);
  EXPECT_EQ(two.to_winding, Winding::delta);
  EXPECT_EQ(get_total_shift_degrees(two), 330);
  EXPECT_EQ(get_named(grid_.buses, "BEL 3").initial_voltage_pu, 1.0);
  const Branch& three = get_named(grid_.branches, "transformer 4-5-6 ckt 1");
  EXPECT_EQ(three.third_winding, (ThirdWinding{Winding::delta, 5, 60}));
  EXPECT_NEAR(three.sections.at(0).impedance_pu.imag(), 0.04, 1e-12);
  EXPECT_NEAR(three.sections.at(1).impedance_pu.imag(), 0.01, 1e-12);
  EXPECT_NEAR(three.sections.at(2).impedance_pu.imag(), 0.14, 1e-12);
}

TEST_P(PsseVersion, GroupsBusesIntoSubstations) {
  ASSERT_EQ(grid_.substations.size(), 3);
  EXPECT_EQ(grid_.substations[get_named(grid_.buses, "ASH 7").substation].name, "ASH 1");
  EXPECT_EQ(grid_.substations[get_named(grid_.buses, "BEL 3").substation].name, "BEL A/B 2");
  EXPECT_EQ(grid_.substations[get_named(grid_.buses, "CAR 6").substation].name, GetParam() == 35 ? "CARRON" : "CAR 4");
}

TEST_P(PsseVersion, NamesWhatItCannotMap) {
  for (const char* note :
       {"left out: line 1-2 ckt 2.", "left out: OLD 8.", "each end: 1-4 &1.", "(switch 1-7 ckt @1)",
        "DC line POLE 1, DC line RING, FACTS device STATCOM, GNE device SVC, induction machine M1 at bus 3.",
        GetParam() == 35 ? "its own breaker and CT: CARRON." : "name no substation"}) {
    EXPECT_THAT(grid_.assumptions, has_raw_note(note));
  }
  EXPECT_THAT(read_raw_case({{"'@1'", "'*1'"}}).assumptions, has_raw_note("instead: switch 1-7 ckt *1."));
}

TEST(PsseReader, AcceptsOtherLineEndingsAndAnEarlyEnd) {
  for (const RawEdits& edits : {RawEdits{{"\n", "\r\n"}}, RawEdits{{"\n", "\r"}}, RawEdits{{"\nQ\n", ""}},
                                RawEdits{{"'ASH     ',", "\"ASH\"\t"}}, RawEdits{{"0 / END OF AREA DATA", "\nQ"}}}) {
    EXPECT_EQ(read_raw_case(edits).branches.size(), 6);
  }
}

TEST(PsseReader, ReadsADoubledQuote) {
  EXPECT_EQ(read_raw_case({{"'ASH     '", "'O''NEILL'"}}).buses[0].name, "O'NEILL 1");
}

TEST(PsseReader, ReadsAnApostropheThatIsNotDoubled) {
  EXPECT_EQ(read_raw_case({{"'ASH     '", "'KING'S CROSS'"}}).buses[0].name, "KING'S CROSS 1");
}

TEST(PsseReader, AcceptsCommentsAndADosEndOfFileInPlaceOfTheLastSections) {
  const std::string source = read_input_file(get_raw_path(33));
  for (const char* first_omitted_record : {"'SVC'", "3,'M1'"}) {
    for (const char* ending : {" / End of the case\n", "@! I,'ID'\r\n\r\n/", "\x1A", "\x1A\r\n"}) {
      const std::string text = source.substr(0, source.find(first_omitted_record)) + ending;
      EXPECT_EQ(parse_psse_case(text, "case.raw").grid.branches.size(), 6) << ending;
    }
  }
  EXPECT_THAT(read_raw_case({{"3,'M1'", "/ A comment\n3,'M1'"}}).assumptions, has_raw_note("induction machine M1"));
}

TEST(PsseReader, NotesATransformerWithAnImpedanceCorrectionTable) {
  const std::string note = "correction tables were left out, so these have their nominal impedance: transformer 2-3";
  for (const auto& [version, comma_count] : {std::pair(33, 10), std::pair(35, 20)}) {
    const std::string line_start = "-30.0,250.0" + std::string(comma_count - 1, ',') + "33,";
    EXPECT_THAT(read_raw_case({{"-30.0,250.0", line_start + "1"}}, version).assumptions, has_raw_note(note));
    EXPECT_THAT(read_raw_case({{"-30.0,250.0", line_start + "0"}}, version).assumptions,
                testing::Not(has_raw_note(note)));
  }
}

TEST(PsseReader, CountsClockNumbersFromThatOfTheFirstWinding) {
  for (const char* vector_group : {"'YN0d11'", "'YN1d0'"}) {
    const Branch branch = read_raw_branch({{"'YNd11'", vector_group}});
    EXPECT_EQ(branch.to_winding, Winding::delta) << vector_group;
    EXPECT_EQ(branch.clock_number, 11) << vector_group;
    EXPECT_EQ(branch.phase_shift_degrees, 0) << vector_group;
  }
  const std::string name = "transformer 4-5-6 ckt 1";
  for (const char* vector_group : {"'YN0yn0d5'", "'YN7yn7d0'", "'YN7ad0'"}) {
    const Branch branch = read_raw_branch({{"'YNa0d5'", vector_group}}, name);
    EXPECT_EQ(get_total_shift_degrees(branch), 0) << vector_group;
    EXPECT_EQ(branch.third_winding, (ThirdWinding{Winding::delta, 5, 60})) << vector_group;
  }
}

TEST(PsseReader, ReadsAZigzagWindingAsAnUngroundedWyeWithANote) {
  const GridModel grid = read_raw_case({{"'YNd11'", "'YNzn11'"}});
  const Branch& branch = get_named(grid.branches, "transformer 2-3 ckt 1");
  EXPECT_EQ(branch.to_winding, Winding::wye);
  EXPECT_EQ(get_total_shift_degrees(branch), 330);
  EXPECT_THAT(grid.assumptions, has_raw_note("simulated ground faults: transformer 2-3 ckt 1."));
}

TEST(PsseReader, ReadsAPhaseShifterWithATertiary) {
  for (const char* third_line : {"1.0,0,0,60.0", "1.0,0,-150,60.0"}) {
    const Branch branch = read_raw_branch({{"1.05,0,0,400.0", "1.05,0,20,400.0"}, {"1.0,0,0,60.0", third_line}},
                                          "transformer 4-5-6 ckt 1");
    EXPECT_EQ(branch.phase_shift_degrees, 20) << third_line;
    EXPECT_EQ(branch.third_winding, (ThirdWinding{Winding::delta, 5, 60})) << third_line;
  }
}

TEST(PsseReader, GivesOneTransformerForAllUnitCodes) {
  for (const RawEdits& edits : {RawEdits{{"'1',2,2,", "'1',1,1,"},
                                         {"0.005,0.125", "0.004,0.1"},
                                         {"420.0,400.0", "1.05,380"},
                                         {"121.0,110.0", "1.1,115"}},
                                RawEdits{{"'1',2,2,", "'1',3,3,"},
                                         {"0.005,0.125", "1250000,0.12509996"},
                                         {"420.0,400.0", "1.0,420"},
                                         {"121.0,110.0", "1.1,0"}}}) {
    const Branch branch = read_raw_branch(edits);
    EXPECT_NEAR(branch.ratio, 1.05 / 1.1, 1e-12);
    EXPECT_NEAR(std::abs(branch.sections[0].impedance_pu - Impedance(0.002, 0.05) * 1.21), 0, 1e-8);
  }
}

TEST(PsseReader, CountsTheVectorGroupsShiftOnce) {
  for (const RawEdits& edits : {RawEdits{{"400.0,-30.0", "400.0,0"}}, RawEdits{{"'YNd11'", "''"}}}) {
    const Branch branch = read_raw_branch(edits);
    EXPECT_EQ(branch.to_winding, Winding::delta);
    EXPECT_EQ(branch.clock_number, 11);
    EXPECT_EQ(branch.phase_shift_degrees, 0);
  }
  EXPECT_EQ(read_raw_branch({{"'YNd11'", "'YNyn0'"}}).phase_shift_degrees, -30);
}

TEST(PsseReader, OrdersAVectorGroupByVoltageUnlessTheAngleShowsOtherwise) {
  const auto read_reversed = [](const std::string& angle) {
    return read_raw_branch({{"2,3,0,'1',2", "3,2,0,'1',1"}, {"420.0,400.0,-30.0", "1,0," + angle}, {"121.0,110.0", ""}},
                           "transformer 3-2 ckt 1");
  };
  EXPECT_EQ(read_reversed("0").from_winding, Winding::delta);
  EXPECT_EQ(read_reversed("0").clock_number, 1);
  EXPECT_EQ(get_total_shift_degrees(read_reversed("30")), 30);
  EXPECT_EQ(read_reversed("-30").to_winding, Winding::delta);
}

TEST(PsseReader, LeavesOutAWindingOutOfService) {
  const Branch branch = read_raw_branch({{"'T2',1", "'T2',3"}}, "transformer 4-5-6 ckt 1");
  EXPECT_THAT(branch.buses, testing::ElementsAre(3, 4));
  EXPECT_TRUE(branch.has_stabilizing_winding);
  EXPECT_NEAR(branch.sections.at(0).impedance_pu.imag(), 0.05, 1e-12);
  EXPECT_EQ(read_raw_branch({{"'T2',1", "'T2',4"}}, "transformer 4-5-6 ckt 1").clock_number, 5);
}

TEST(PsseReader, NamesTheLineAndValueOfAnError) {
  for (const std::array<const char*, 3>& edit : std::vector<std::array<const char*, 3>>{
           {"200.0, 33", "200.0, 34", "case.raw:1: REV = 34; save the case as RAW version 33 or 35"},
           {"200.0, 33", "200.0, 35", "case.raw:4: in version 35"},
           {"0, 200.0", "1, 200.0", "case.raw:1: IC = 1"},
           {"'BEL',", "'BEL,", "case.raw:6: the quoted field"},
           {"'BEL',", "'B\xC9L',", "case.raw:6: the encoding"},
           {"0 / END OF BUS", "0\u00A0/ END OF BUS", "case.raw:12: the unquoted field"},
           {"5,'CAR'", "4,'CAR'", "case.raw:8: I = 4 is a duplicate"},
           {"40.0,10.0", "4O.0,10.0", "case.raw:13: PL = \"4O.0\" (field 6) is not a number"},
           {"40.0,10.0", "nan,10.0", "case.raw:13: PL = nan"},
           {"2,4,'1',0.002,0.03,0.2", "2,4", "case.raw:23: X (field 5) is missing"},
           {"2,4,'1'", "2,9,'1'", "case.raw:23: J = 9 is not in the bus data"},
           {"2,4,'1'", "4,4,'1'", "case.raw:23: both ends of line 4-4"},
           {"1,-2,'1'", "Q\n1,-2,'1'", "case.raw:22: the branch data have no line in service"},
           {"'YNd11'", "'YNd1'", "case.raw:28: VECGRP = \"YNd1\" contradicts"},
           {"'YNd11'", "'Yxn11'", "case.raw:28: VECGRP = \"Yxn11\" is not a vector group"},
           {"'YNd11'", "'YN0d'", "case.raw:28: VECGRP = \"YN0d\" is not a vector group"},
           {"1.0,0,0,60.0", "1.0,0,90,60.0", "case.raw:32: VECGRP = \"YNa0d5\" contradicts"},
           {"420.0,400.0", "1.05,400.0", "case.raw:30: WINDV1 = 1.05 with CW = 2"},
           {"1.0,0,0,60.0", "1.2,0,0,60.0", "case.raw:32: transformer 4-5-6 ckt 1 has an off-nominal ratio of 1.2"}}) {
    EXPECT_THAT([&] { read_raw_case({{edit[0], edit[1]}}); }, throws_input_error(edit[2]));
  }
}

TEST(PsseReader, RejectsATruncatedFile) {
  const std::string source = read_input_file(get_raw_path(33));
  EXPECT_THAT([&] { parse_psse_case(source.substr(0, source.find("7,4,'A'")), "case.raw"); },
              throws_input_error("case.raw:23: the file ends within the branch data"));
}

}  // namespace
}  // namespace wabp
