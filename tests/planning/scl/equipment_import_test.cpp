#include <gmock/gmock.h>
#include <boost/algorithm/string/replace.hpp>

#include "common/core/errors.hpp"
#include "planning/grid/input_file.hpp"
#include "planning/scl/example_station.hpp"
#include "planning/scl/source_listing.hpp"
#include "platform/config/toml_writer.hpp"

namespace wabp {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

void replace_text(std::string& text, const std::string& old_text, const std::string& new_text) {
  ASSERT_THAT(text, HasSubstr(old_text));
  boost::replace_first(text, old_text, new_text);
}

class EquipmentImportTest : public testing::Test {
 protected:
  EquipmentImport import_example() const {
    const SclModel model = parse_scl(scd, "s.scd");
    return import_equipment(model, parse_signal_mapping(mapping, "m.csv", model, config.substation), config, options);
  }

  std::string format_tables() const { return format_toml_table(import_example().equipment); }

  std::string get_error() const {
    try {
      import_example();
    } catch (const InputError& error) {
      return error.what();
    }
    return "no error";
  }

  std::string scd = read_input_file(WABP_SOURCE_DIRECTORY "/examples/scd/calder.scd");
  std::string mapping = read_input_file(WABP_SOURCE_DIRECTORY "/examples/scd/calder.csv");
  SubstationDaemonConfig config = make_scd_example_config();
  EquipmentImportOptions options{.interface = "eth1"};
};

template <class Input>
std::vector<std::string> format_inputs(const std::vector<Input>& inputs) {
  std::vector<std::string> lines(inputs.size());
  std::ranges::transform(inputs, lines.begin(), format_toml_value<Input>);
  return lines;
}

TEST_F(EquipmentImportTest, GivesEachCoreItsStreamIndexScaleAndPolarity) {
  const SampledValuesConfig streams = import_example().equipment.sampled_values.value();
  EXPECT_EQ(streams.interface, "eth1");
  EXPECT_EQ(streams.sample_rate, 4800);
  EXPECT_THAT(
      format_inputs(streams.inputs),
      ElementsAre(R"({ bus = "Calder 220kV", scale = 1, sv_id = "CAL_MUA", conf_rev = 10001, first_index = 6 })",
                  R"({ terminal = "L2 at Calder 220kV", scale = 1, second_scale = -10, sv_id = "CAL_MUA", )"
                  R"(conf_rev = 10001, first_index = 0, second_sv_id = "CAL_MUB", second_first_index = 6, )"
                  "second_conf_rev = 2 }",
                  R"({ terminal = "L3 at Calder 220kV", scale = -1, second_scale = -1, sv_id = "CAL_MUA", )"
                  R"(conf_rev = 10001, first_index = 3, second_sv_id = "CAL_MUB", second_first_index = 3, )"
                  "second_conf_rev = 2 }",
                  R"({ terminal = "feeder at Calder 220kV", scale = 1, second_scale = 1, sv_id = "CAL_MUA", )"
                  R"(conf_rev = 10001, first_index = 9, second_sv_id = "CAL_MUB", second_first_index = 0, )"
                  "second_conf_rev = 2 }"));
}

TEST_F(EquipmentImportTest, CountsTheMembersOfStructuresWithTheFunctionalConstraintOfTheirEntry) {
  mapping += "disconnector,DS1,CAL/D1/Q01/QB9\n";
  const GoosePositionConfig positions = import_example().equipment.goose_positions.value();
  EXPECT_THAT(format_inputs(positions.inputs),
              ElementsAre(R"({ terminal = "L2 at Calder 220kV", gocb_ref = "BCU1CTRL/LLN0$GO$Pos", conf_rev = 1, )"
                          "entry_index = 7, quality_index = 8 }",
                          R"({ terminal = "L3 at Calder 220kV", gocb_ref = "BCU2CTRL/LLN0$GO$Pos", conf_rev = 2, )"
                          "entry_index = 1, quality_index = 0 }",
                          R"({ terminal = "feeder at Calder 220kV", gocb_ref = "CAL_Q03_CTRL/LLN0$GO$Pos", )"
                          "conf_rev = 3, entry_index = 0, quality_index = 1 }",
                          R"({ terminal = "", gocb_ref = "BCU1CTRL/LLN0$GO$Pos", conf_rev = 1, entry_index = 2, )"
                          R"(quality_index = 3, disconnector = "DS1" })"));
  EXPECT_THAT(format_inputs(positions.trip_inputs.value()),
              ElementsAre(R"({ terminal = "L2 at Calder 220kV", gocb_ref = "MAIN1PROT/LLN0$GO$Trip", conf_rev = 1, )"
                          "entry_index = 0, quality_index = 4 }",
                          R"({ terminal = "L2 at Calder 220kV", gocb_ref = "MAIN2PROT/LLN0$GO$Trip", conf_rev = 1, )"
                          "entry_index = 0, quality_index = 4 }"));
}

TEST_F(EquipmentImportTest, ReadsANameAsTheTemplateWritesItForASpreadsheet) {
  config.substation.terminals[0].name = "=E01 at Calder 220kV";
  boost::replace_all(mapping, "L2 at", "=E01 at");
  const std::string expected = format_tables();
  boost::replace_all(mapping, "=E01 at", "'=E01 at");
  EXPECT_EQ(format_tables(), expected);
}

TEST_F(EquipmentImportTest, TakesThePositionOfTheCswiIfTheXcbrPublishesOnlyAnotherObject) {
  const std::string expected = format_tables();
  const std::string quality = R"(<FCDA ldInst="CTRL" lnClass="CSWI" lnInst="1" doName="Pos" daName="q" fc="ST"/>)";
  replace_text(scd, quality, quality + R"(<FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="BlkOpn" fc="ST"/>)");
  replace_text(scd, R"(<LNodeType id="XCBR" lnClass="XCBR">)",
               R"(<LNodeType id="XCBR" lnClass="XCBR"><DO name="BlkOpn" type="SPC"/>)");
  replace_text(scd, R"(<DOType id="LPL")",
               R"(<DOType id="SPC" cdc="SPC"><DA name="stVal" fc="ST" bType="BOOLEAN"/></DOType><DOType id="LPL")");
  EXPECT_EQ(format_tables(), expected);
}

TEST_F(EquipmentImportTest, AcceptsOnlyTheMultiplierOfTheFactorOne) {
  const std::string expected = format_tables();
  const std::string scale = R"(<DA name="sVC" fc="CF" bType="Struct" type="Scale_A"/>)";
  replace_text(scd, scale, scale + R"(<DA name="units" fc="CF" bType="Struct" type="Unit"/>)");
  replace_text(scd, R"(<EnumType id="OrCat">)",
               R"(<DAType id="Unit"><BDA name="multiplier" bType="Enum" type="Multiplier"><Val>0</Val></BDA></DAType>)"
               R"(<EnumType id="Multiplier"><EnumVal ord="0"/></EnumType><EnumType id="OrCat">)");
  EXPECT_EQ(format_tables(), expected);
  replace_text(scd, R"(type="Multiplier"><Val>0)", R"(type="Multiplier"><Val>k)");
  EXPECT_THAT(get_error(), HasSubstr("units.multiplier"));
}

TEST_F(EquipmentImportTest, CountsEachElementOfAnArray) {
  replace_text(scd, R"(<DA name="origin")", R"(<DA count="3" name="origin")");
  EXPECT_EQ(import_example().equipment.goose_positions->inputs[0].entry_index, 15);
}

TEST_F(EquipmentImportTest, PublishesTheTripsAsTheFileDeclaresThem) {
  options.goose_interface = "eth2";
  EXPECT_THAT(format_toml_value(import_example().equipment.goose_trips.value()),
              HasSubstr(R"({ interface = "eth2", destination = "01-0C-CD-01-00-17", appid = 23, vlan_id = 26, )"
                        R"(vlan_priority = 6, gocb_ref = "WABPPROT/LLN0$GO$Trips", dat_set = "WABPPROT/LLN0$Trips", )"
                        R"(go_id = "CAL_WABP", conf_rev = 7, terminals = ["feeder at Calder 220kV", )"
                        R"("spare: WABPPROT/Q4PTRC1.Tr.general", "L2 at Calder 220kV", "L3 at Calder 220kV"], )"
                        "pulse_ms = 150, min_interval_ms = 4, max_interval_ms = 2000,"));
}

TEST_F(EquipmentImportTest, KeepsTheSettingsThatTheFileDoesNotDescribe) {
  config.equipment = import_example().equipment;
  config.equipment.sampled_values->phase_rotation = PhaseRotation::acb;
  config.equipment.goose_trips->pulse = 90ms;
  config.equipment.goose_positions->interface = "eth3";
  options.interface.clear();
  EXPECT_EQ(format_tables(), format_toml_table(config.equipment));
}

TEST_F(EquipmentImportTest, KeepsTheConfiguredTripsAndAnUnmeteredFeeder) {
  mapping.erase(mapping.find("current,feeder"));
  boost::replace_all(mapping, "trip_output,", "# ");
  EXPECT_THAT(get_error(), AllOf(HasSubstr(R"(m.csv: current "feeder at Calder 220kV" has no row with a source)"),
                                 HasSubstr("no trip_output has a source")));
  config.equipment.goose_trips = {.interface = "eth2", .gocb_ref = "Own", .dat_set = "Trips"};
  config.equipment.unmetered_feeders = {"feeder at Calder 220kV"};
  const EquipmentConfig equipment = import_example().equipment;
  EXPECT_EQ(format_toml_value(*equipment.goose_trips), format_toml_value(*config.equipment.goose_trips));
  EXPECT_EQ(equipment.unmetered_feeders, config.equipment.unmetered_feeders);
}

TEST_F(EquipmentImportTest, RevertsNoCorrectedPolarityWithoutTheOption) {
  config.equipment = import_example().equipment;
  config.equipment.sampled_values->inputs[1].second_scale = 10;
  EXPECT_THAT(get_error(),
              HasSubstr(R"(m.csv:4: second_core "L2 at Calder 220kV": its scale would change from 10 to)"));
  options.replaces_scales = true;
  EXPECT_EQ(import_example().equipment.sampled_values->inputs[1].second_scale, -10);
}

TEST_F(EquipmentImportTest, RevertsNoCorrectedPolarityOfACoreInAnotherStreamOrAtAnotherIndex) {
  const EquipmentConfig imported = import_example().equipment;
  for (const bool is_other_stream : {false, true}) {
    config.equipment = imported;
    SampledValuesInput& input = config.equipment.sampled_values->inputs[2];
    input.sv_id = is_other_stream ? "FORMER_MUA" : input.sv_id;
    input.first_index = is_other_stream ? input.first_index : 30;
    EXPECT_EQ(get_error(), "no error");
    input.scale = 1;
    EXPECT_THAT(get_error(), HasSubstr(R"(m.csv:9: current "L3 at Calder 220kV": its scale would change from 1 to)"));
  }
}

TEST_F(EquipmentImportTest, AcceptsExchangedCoresThatKeepTheirScales) {
  config.equipment = import_example().equipment;
  replace_text(mapping, "Q01/BC1,reversed,CAL_MUB", "Q01/BC1,normal,CAL_MUA");
  replace_text(mapping, "Q01/BC1,normal,CAL_MUA", "Q01/BC1,reversed,CAL_MUB");
  EXPECT_EQ(import_example().equipment.sampled_values->inputs[1].scale, -10);
}

TEST_F(EquipmentImportTest, AMappingWithOutdatedNamesExchangesNoSourceWithoutTheOption) {
  config.equipment = import_example().equipment;
  boost::replace_all(mapping, "L2 at", "LX at");
  boost::replace_all(mapping, "L3 at", "L2 at");
  boost::replace_all(mapping, "LX at", "L3 at");
  const std::string error = get_error();
  for (const std::string signal : {"current", "second_core", "breaker", "trip_output"}) {
    EXPECT_THAT(error, HasSubstr(signal + R"( "L3 at Calder 220kV": its source is configured for "L2 at Calder)"));
  }
  options.replaces_scales = true;
  EXPECT_EQ(get_error(), "no error");
}

TEST_F(EquipmentImportTest, MovesNoTripOutputOfTheDefaultOrderWithoutTheOption) {
  config.equipment = import_example().equipment;
  std::vector<std::string>& terminals = config.equipment.goose_trips.value().terminals;
  ASSERT_NE(terminals.at(0), config.substation.terminals.at(0).name);
  terminals.clear();
  EXPECT_THAT(get_error(), testing::ContainsRegex("trip_output .*: its source is configured for"));
  options.replaces_scales = true;
  EXPECT_EQ(get_error(), "no error");
}

TEST_F(EquipmentImportTest, NamesEachOptionalSignalThatIsNotMapped) {
  config.equipment = import_example().equipment;
  replace_text(mapping, "CAL/D1/Q02/BC1,reversed,CAL_MUB", "");
  replace_text(mapping, "CAL/D1/Q03/QA1", "");
  replace_text(mapping, "MAIN1PROT/PTRC1", "");
  replace_text(mapping, "MAIN2PROT/PTRC1", "");
  EXPECT_THAT(import_example().notes,
              ElementsAre(R"(not mapped: trip_input "L2 at Calder 220kV": those of the configuration are removed)",
                          R"(not mapped: disconnector "DS1": it counts as closed)",
                          R"(not mapped: second_core "L3 at Calder 220kV": the CT has one core)",
                          R"(not mapped: breaker "feeder at Calder 220kV": it counts as closed)"));
}

TEST_F(EquipmentImportTest, NamesRowsThatLookExchanged) {
  replace_text(mapping, "Q02/QA1", "Q01/QA1");
  replace_text(mapping, "Q01/QA1", "Q02/QA1");
  EXPECT_THAT(import_example().notes,
              testing::IsSupersetOf(
                  {R"(check: breaker "L2 at Calder 220kV": it is in the bay CAL/D1/Q02, but its current is from )"
                   "CAL/D1/Q01",
                   R"(check: trip_output "L2 at Calder 220kV": WABPPROT/Q1PTRC1.Tr.general goes to BCU1, but the )"
                   "breaker's position is from BCU2"}));
}

TEST_F(EquipmentImportTest, NamesAValueWithoutAScaleFactorOrAQuality) {
  replace_text(scd, R"("FLOAT32"><Val>0.01</Val>)", R"("FLOAT32">)");
  replace_text(scd, R"("XCBR" lnInst="1" doName="Pos" daName="q")", R"("XCBR" lnInst="1" doName="Pos" daName="t")");
  EXPECT_THAT(import_example().notes,
              ElementsAre(HasSubstr("DS1"), HasSubstr("MUAMU/W1TVTR1.VolSv.instMag.i has no scaleFactor"),
                          HasSubstr("BCU2CTRL/XCBR1.Pos.stVal is published without its quality")));
}

TEST_F(EquipmentImportTest, GivesTheSameTablesForOtherSpellings) {
  const std::string expected = format_tables();
  replace_text(mapping, "second_core,L3 at Calder 220kV", "Second Core,l3 AT calder 220kV");
  replace_text(mapping, "reversed,CAL_MUA", "Reversed,MUAMU/LLN0.MSVCB01");
  boost::replace_all(scd, "AmpSv", "Amp");
  boost::replace_all(scd, R"(daName="instMag.i")", R"(daName="instMag")");
  boost::replace_all(scd, R"(<LN lnClass)", R"(<LN prefix=" " lnClass)");
  scd.erase(0, scd.find("<SCL"));
  boost::replace_all(scd, "<", "<scl:");
  boost::replace_all(scd, "<scl:/", "</scl:");
  EXPECT_EQ(format_tables(), expected);
}

TEST_F(EquipmentImportTest, ReportsTheLineOfAUtf16File) {
  replace_text(scd, R"(<Voltage unit="V" multiplier="k">220)", R"(<Voltage unit="V" multiplier="k">high)");
  std::string wide_text = "\xFF\xFE";
  for (const char character : scd) {
    wide_text += {character, '\0'};
  }
  scd = wide_text;
  EXPECT_THAT(get_error(), HasSubstr(R"(s.scd:7: <Voltage> has "high"; expected a number)"));
}

TEST_F(EquipmentImportTest, ListsEveryRowThatCannotBeMapped) {
  replace_text(mapping, "W1/BU1", "W1/BU2");
  replace_text(mapping, "Q03/QA1", "Q03/BC1");
  EXPECT_EQ(get_error(),
            "s.scd cannot be imported:\n"
            R"(m.csv:2: voltage "Calder 220kV" from "CAL/D1/W1/BU2": s.scd has no such ConductingEquipment; expected )"
            "its path, or the logical nodes of phases A, B and C\n"
            R"(m.csv:15: breaker "feeder at Calder 220kV" from "CAL/D1/Q03/BC1": s.scd:65: CAL/D1/Q03/BC1 has )"
            R"(type="CTR"; expected CBR)");
}

TEST_F(EquipmentImportTest, ListsTheSources) {
  EXPECT_THAT(format_source_listing(parse_scl(scd, "s.scd")),
              AllOf(HasSubstr("VTR CAL/D1/W1/BU1: MUAMU/LLN0.MSVCB01, index 6\n"),
                    HasSubstr("CAL/D1/Q01/BC1 has several cores"), HasSubstr("  7 BCU1CTRL/XCBR1\n"),
                    HasSubstr("  2 WABPPROT/Q1PTRC1.Tr.general\n")));
}

struct RefusalCase {
  std::string name;
  std::string old_text;
  std::string new_text;
  std::string expected_error;
};

std::string get_case_name(const testing::TestParamInfo<RefusalCase>& info) { return info.param.name; }

class ScdRefusalTest : public EquipmentImportTest, public testing::WithParamInterface<RefusalCase> {};
class MappingRefusalTest : public ScdRefusalTest {};

TEST_P(ScdRefusalTest, NamesTheLineAndTheCause) {
  replace_text(scd, GetParam().old_text, GetParam().new_text);
  EXPECT_THAT(get_error(), AllOf(testing::ContainsRegex("s\\.scd:[0-9]+: "), HasSubstr(GetParam().expected_error)));
}

TEST_P(MappingRefusalTest, NamesTheCause) {
  replace_text(mapping, GetParam().old_text, GetParam().new_text);
  EXPECT_THAT(get_error(), AllOf(HasSubstr("m.csv"), HasSubstr(GetParam().expected_error)));
}

INSTANTIATE_TEST_SUITE_P(
    Example, ScdRefusalTest,
    testing::ValuesIn(std::vector<RefusalCase>{
        {"InvalidXml", "</Bay>", "</Bai>", "s.scd:20: invalid XML"},
        {"NulByte", "</Bay>", std::string(1, '\0'), "s.scd:20: the line has a NUL byte"},
        {"SecondDocument", "</SCL>", "</SCL><SCL/>", "follows the root element"},
        {"UnboundPhase", R"(iedName="MUA" ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="2")",
         R"(iedName="None" lnClass="TVTR")", R"(has no SubEquipment with phase="B")"},
        {"PhaseInTwoCts", R"(prefix="Q2" lnClass="TCTR" lnInst="2")", R"(prefix="Q1" lnClass="TCTR" lnInst="2")",
         "MUAMU/Q1TCTR2 belongs to CAL/D1/Q02/BC1"},
        {"DuplicatePath", R"(name="QB9")", R"(name="QA1")", "CAL/D1/Q01/QA1 is also defined in line"},
        {"OtherVoltage", ">220<", ">110<", "is at 110 kV; expected 220 kV"},
        {"OtherFrequency", R"(nomFreq="50")", R"(nomFreq="60")", "has a nomFreq of 60 Hz"},
        {"PoleAsBreaker", R"(<LNode iedName="BCU2" ldInst="CTRL" lnClass="XCBR" lnInst="1"/>)",
         R"(<SubEquipment phase="A"><LNode iedName="BCU2" ldInst="CTRL" lnClass="XCBR" lnInst="1"/></SubEquipment>)",
         "for all poles"},
        {"UnmarkedPoles", R"(<LNode iedName="BCU2")", R"(<LNode lnClass="XCBR" lnInst="2"/><LNode iedName="BCU2")",
         "for all poles"},
        {"MissingAddress", R"(<SMV ldInst="MU" cbName="MSVCB01">)", R"(<SMV ldInst="MU" cbName="Other">)",
         "gives it no MAC-Address"},
        {"InvalidAppid", ">0017<", ">0x17<", R"(has "0x17"; expected hexadecimal)"},
        {"DuplicateStreamId", R"(smvID="CAL_MUB")", R"(smvID="CAL_MUA")", "MUBMU/LLN0.MSVCB01 has it too"},
        {"DuplicateDevice", R"(ldName="CAL_Q03_CTRL")", R"(ldName="BCU1CTRL")", "earlier logical device"},
        {"MissingRevision", R"(confRev="10001")", "", "lacks the attribute confRev"},
        {"OtherRate", R"(smpRate="96")", R"(smpRate="80")", "has 4800 samples a second; expected the 4000"},
        {"RateWithoutItsMode", R"(smpMod="SmpPerSec")", "", "has 240000 samples a second"},
        {"Unicast", R"(smpRate="96")", R"(smpRate="96" multicast="false")", R"(multicast="false")"},
        {"FloatSamples", R"(name="i" bType="INT32")", R"(name="i" bType="FLOAT32")", "expected INT32"},
        {"ValueWithoutQuality", R"(<DataSet name="PhsMeas1">)",
         R"(<DataSet name="PhsMeas1"><FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1" doName="AmpSv" )"
         R"(daName="instMag.i" fc="MX"/>)",
         "pairs of a value and a quality"},
        {"UnequalScaleFactors", "<Val>0.01</Val></DAI>", "<Val>0.1</Val></DAI>", "the same positive one in all phases"},
        {"DecimalComma", "<Val>0.001</Val>", "<Val>1,000</Val>", R"(has "1,000")"},
        {"Offset", "<Val>0</Val>", "<Val>5</Val>", "has an sVC.offset"},
        {"UnknownEntryBeforeThePosition", R"(<FCDA ldInst="CTRL" lnClass="XSWI" lnInst="1")",
         R"(<FCDA ldInst="CTRL" lnClass="XSWI" lnInst="2")", R"(names "CTRL/XSWI2")"},
        {"OtherFunctionalConstraint", R"(doName="Pos" fc="ST")", R"(doName="Pos" fc="MX")", "is not in the type of"},
        {"ArrayElement", R"(doName="Pos" fc="ST")", R"(doName="Pos" ix="1" fc="ST")", "element of an array"},
        {"MissingType", R"(<DAType id="Originator">)", R"(<DAType id="Other">)", "has no such DAType"},
        {"DuplicateType", R"(<DAType id="PulseConfig">)", R"(<DAType id="Originator">)", "is also defined in line"},
        {"RecursiveType", R"(bType="Octet64")", R"(bType="Struct" type="Originator")", "nested deeper than the limit"},
        {"HugeArray", R"(name="origin")", R"(name="origin" count="900")", "exceeds the limit of 1000 values"},
        {"BooleanPosition", R"(bType="Dbpos")", R"(bType="BOOLEAN")", "expected Dbpos"},
        {"QualityAmongTheTrips", R"(prefix="Q4" lnClass="PTRC" lnInst="1" doName="Tr" daName="general")",
         R"(prefix="Q4" lnClass="PTRC" lnInst="1" doName="Tr" daName="q")", "expected only FCDAs whose daName"}}),
    get_case_name);

INSTANTIATE_TEST_SUITE_P(
    Example, MappingRefusalTest,
    testing::ValuesIn(std::vector<RefusalCase>{
        {"MissingSourceColumn", "source", "path", R"(:1: the column "source" is missing)"},
        {"MissingPolarityColumn", "polarity", "sign", "must be normal or reversed"},
        {"UnknownSignal", "voltage", "volts", R"(:2: signal "volts" is unknown)"},
        {"UnknownName", "current,L3", "current,L4", R"(:9: name "L4 at Calder 220kV" has no current)"},
        {"MissingPolarity", "normal,CAL_MUA", ",CAL_MUA", R"(:3: polarity "" must be normal or reversed)"},
        {"ReversedPosition", "Q01/QA1,", "Q01/QA1,reversed", "does not apply to a breaker"},
        {"UnselectedCore", "normal,CAL_MUA", "normal,", "has several cores"},
        {"AmbiguousControlBlock", "normal,CAL_MUA", "normal,MSVCB01", "2 signals match"},
        {"UnknownControlBlock", "normal,CAL_MUA", "normal,MUC", R"(no control block named "MUC" publishes)"},
        {"OneCoreTwice", "reversed,CAL_MUB", "reversed,CAL_MUA", R"(also the source of current "L2 at Calder 220kV")"},
        {"OneBreakerTwice", "Q02/QA1", "Q01/QA1", "also the source of breaker"},
        {"OneTripTwice", "Q2PTRC1", "Q1PTRC1", "also the source of trip_output"},
        {"RepeatedRow", "breaker,L3", "breaker,L2", R"(repeats breaker "L2 at Calder 220kV" in line 5)"},
        {"ExchangedPhases", "MUAMU/Q3TCTR2 MUAMU/Q3TCTR3", "MUAMU/Q3TCTR3 MUAMU/Q3TCTR2", "is phase C of"},
        {"PhasesOfTwoCores", "MUAMU/Q3TCTR2", "MUBMU/Q3TCTR2", "consecutively"},
        {"DisconnectorAsBreaker", "CAL/D1/Q01/QA1", "BCU1CTRL/XSWI1", R"(has type="DIS"; expected CBR)"},
        {"TripOfAnotherDevice", "WABPPROT/Q1PTRC1", "MAIN1PROT/PTRC1.Tr.phsA", "in an IED of their own"},
        {"MissingTrip", "WABPPROT/Q2PTRC1", "", R"(trip_output "L3 at Calder 220kV" has no row with a source)"}}),
    get_case_name);

TEST_F(EquipmentImportTest, RefusesPhasesInAnotherOrder) {
  replace_text(scd, R"(phase="C")", R"(phase="B")");
  replace_text(scd, R"(phase="B")", R"(phase="C")");
  EXPECT_THAT(get_error(), HasSubstr("the voltages of MUAMU/W1TVTR1, MUAMU/W1TVTR3 and MUAMU/W1TVTR2 consecutively"));
}

TEST_F(EquipmentImportTest, RefusesAnEarthingSwitch) {
  mapping += "disconnector,DS1,CAL/D1/Q01/QB9\n";
  replace_text(scd, R"(type="DIS">)", R"(type="DIS"><Terminal cNodeName="grounded"/>)");
  EXPECT_THAT(get_error(), HasSubstr("CAL/D1/Q01/QB9 is an earthing switch"));
}

}  // namespace
}  // namespace wabp
