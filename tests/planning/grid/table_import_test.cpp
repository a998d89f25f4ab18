#include <boost/algorithm/string/replace.hpp>

#include "planning/grid/grid_fixtures.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

std::vector<double> read_values(const std::string& text) {
  const CsvTable table(text, "t.csv", "name");
  std::vector<double> values;
  for (const CsvRow& row : table.get_rows()) {
    values.push_back(row.get_number("delay_ms").value_or(-1));
  }
  return values;
}

TEST(CsvTable, ReadsWhatSpreadsheetsSave) {
  for (const char* text : {"name,delay_ms\na,1.5\nb,1200\nc,\n",
                           "Links, 2027\r\n\r\nNAME;Delay (ms);\r\na;1,5;\r\n;;\r\nb;1.200;\r\nc;N/A;",
                           "Delay [ms]\tName\r1.5\t\"a\tb\"\r1,200\tb\r\tc",
                           "name,delay_ms\n\"a\nb\", 1.5 \nname,delay_ms\nb,\"1,200\"\nc\n"}) {
    EXPECT_THAT(read_values(text), ElementsAre(1.5, 1200, -1)) << text;
  }
}

TEST(CsvTable, RejectsWhatIsAmbiguousOrDamaged) {
  for (const std::array<const char*, 2>& input : std::vector<std::array<const char*, 2>>{
           {"name;delay_ms\na;1.200\n", "t.csv:2: delay_ms \"1.200\" is ambiguous"},
           {"name,delay_ms\na,1,5\n", "t.csv:2: the cell \"5\" is beyond"},
           {"name,delay_ms\n\"a\nb\",1\nc,fast\n", "t.csv:4: delay_ms \"fast\" is not a number"},
           {"name,delay_ms\n\"a,1\nb,2\n", "t.csv:2: a quoted cell has no closing quote"},
           {"name,delay_ms\nK\xF6ln,1\n", "t.csv:2: the encoding"}}) {
    EXPECT_THAT([&] { read_values(input[0]); }, throws_input_error(input[1]));
  }
}

TEST(CsvTable, RefusesOversizedTablesAndStoresNoEmptyRows) {
  const std::string header = "name,delay_ms\n";
  EXPECT_THAT([&] { read_values(header + std::string(2'000'000, ',')); },
              throws_input_error("t.csv:2: the line is longer than the limit of 1000000 bytes"));
  std::string sparse_rows = header;
  for (int index = 0; index < 30; ++index) {
    sparse_rows += std::string(900'000, ',') + "a\n";
  }
  EXPECT_THAT([&] { read_values(sparse_rows); }, throws_input_error("the table exceeds the limit of"));
  // More empty rows than a table may have rows.
  const std::string empty_rows = header + std::string(1'500'000, '\n');
  EXPECT_THAT(read_values(empty_rows + "a,2"), ElementsAre(2));
  EXPECT_THAT([&] { read_values(empty_rows + "a,x"); }, throws_input_error("t.csv:1500002: delay_ms"));
}

TEST(PlainTables, ReadsVoltageLevelsAndParallelAndTappedLines) {
  const GridModel grid = import_grid(get_example_grid_path()).grid;
  EXPECT_EQ(grid.frequency_hz, 50);
  EXPECT_EQ(grid.substations.size(), 8);
  EXPECT_EQ(grid.buses.size(), 10);
  EXPECT_EQ(grid.branches.size(), 11);
  EXPECT_EQ(get_named(grid.branches, "L1").buses, get_named(grid.branches, "L1-2").buses);
  EXPECT_DOUBLE_EQ(get_named(grid.branches, "L4").sections[0].impedance_pu.imag(), 20.0 / 484);
  EXPECT_EQ(get_named(grid.branches, "L6").sections.size(), 3);
  EXPECT_DOUBLE_EQ(get_named(grid.branches, "T1").sections[0].impedance_pu.imag(), 0.0625);
  // The great-circle distance from Aldwick to Calder.
  EXPECT_NEAR(compute_distance_km(grid.substations[0].position, grid.substations[2].position), 73.4, 0.1);
}

TEST(PlainTables, DerivesWhatMinimalTablesLack) {
  const GridInput input = import_files(
      {{"Substations.CSV", "name\nA\nB\nC\nD\nE\n"}, {"lines.csv", "from,to,kv\nA,B,220\nb,c,110\nD,E,\n"}});
  EXPECT_EQ(input.grid.branches.back().kind, BranchKind::transformer);
  EXPECT_EQ(std::ranges::count(input.grid.sources, true, &Source::is_slack), 2);
  for (const char* text :
       {"assumed transformers", "no coordinates", "no impedance", "2 electrical islands", "no communication links"}) {
    EXPECT_THAT(input.grid.assumptions, Contains(HasSubstr(text)));
  }
}

TEST(PlainTables, ResolvesLinksByIdentifierAndThroughRepeaters) {
  const GridInput input =
      import_files({{"substations.csv", "id,name,x_km,y_km,type\n7,A,0,0,\n8,Hill,5,5,repeater\n9,B,60,0,\n"},
                    {"lines.csv", "from,to\n7,B\n"},
                    {"links.csv", "from,to,Delay (\u00B5s),Bandwidth (Gbit/s),SRLG\n9,8,250,2.5,Mast; duct\n"}});
  const CommunicationLink& link = input.communication.links.at(0);
  EXPECT_THAT(link.sites, ElementsAre(1, 2));
  EXPECT_DOUBLE_EQ(link.delay_ms, 0.25);
  EXPECT_DOUBLE_EQ(link.bandwidth_mbit_s, 2500);
  EXPECT_THAT(link.risk_groups, ElementsAre("duct", "mast"));
}

TEST(PlainTables, MatchesNamesInAnyCaseAndUnicodeForm) {
  const GridInput input = import_files(
      {{"substations.csv", "name\n\u00C9loi\nGro\u00DFheim\n"},
       {"lines.csv", "from,to\ne\u0301loi,GROSSHEIM\n"},
       {"links.csv",
        "from,to,risk_group\n\u00C9LOI,Gro\u00DFheim,\u00DCberland duct; u\u0308berland  duct;\u00FCberland duct\n"}});
  EXPECT_EQ(input.grid.substations.size(), 2);
  EXPECT_THAT(input.communication.links.at(0).risk_groups, ElementsAre("\u00FCberland duct"));
  EXPECT_EQ(import_files({{"buses.csv", "name,substation\na,\u00C9loi\nb,e\u0301loi\nc,Holm\n"},
                          {"lines.csv", "from,to\na,c\nb,c\n"}})
                .grid.substations.size(),
            2);
}

TEST(PlainTables, ReadsUnitSymbolsInHeadersAndCells) {
  for (const char* header : {"Impedance (%)", "impedance_percent", "X [%]"}) {
    for (const char* value : {"12.5", "12.5%", "\"12,5 %\""}) {
      Files files = read_example_files();
      boost::replace_first(files.at("transformers.csv"), "impedance_percent", header);
      boost::replace_first(files.at("transformers.csv"), "12.5", value);
      boost::replace_first(files.at("lines.csv"), "x_ohm", "X (\u2126)");
      const GridModel grid = import_files(files).grid;
      EXPECT_DOUBLE_EQ(get_named(grid.branches, "T1").sections[0].impedance_pu.imag(), 0.0625) << header << value;
      EXPECT_DOUBLE_EQ(get_named(grid.branches, "L4").sections[0].impedance_pu.imag(), 20.0 / 484);
    }
  }
}

TEST(PlainTables, NotesTablesThatItDidNotRead) {
  Files files = read_example_files();
  EXPECT_THAT(import_files(files).grid.assumptions, Not(Contains(HasSubstr("not read"))));
  files["reactors.csv"] = "name,mvar\nR1,100\n";
  EXPECT_THAT(import_files(files).grid.assumptions, Contains(HasSubstr("These tables were not read: reactors.csv.")));
}

TEST(PlainTables, NamesTheFileLineAndValueOfAnError) {
  for (const std::array<const char*, 4>& edit : std::vector<std::array<const char*, 4>>{
           {"lines.csv", "L2,Brenmoor", "L2,Bremnoor", "lines.csv:3: from \"Bremnoor\" is not a substation"},
           {"lines.csv", "1,no", "1,maybe", "lines.csv:10: in_service \"maybe\""},
           {"links.csv", "0.45", "-0.45", "links.csv:3: delay_ms \"-0.45\" is outside"},
           {"links.csv", "microwave", "pigeon", "links.csv:11: medium \"pigeon\""},
           {"substations.csv", "51.42", "151.42", "substations.csv:3: latitude \"151.42\" is outside"},
           {"substations.csv", "Calder", "Aldwick", "substations.csv:4: name \"Aldwick\" is a duplicate"},
           {"transformers.csv", "YNyn0", "YNx0", "transformers.csv:2: vector_group \"YNx0\""}}) {
    Files files = read_example_files();
    boost::replace_first(files.at(edit[0]), edit[1], edit[2]);
    EXPECT_THAT([&] { import_files(files); }, throws_input_error(edit[3]));
  }
}

TEST(PypsaTables, ConvertsUnitsAndIgnoresDcLinks) {
  const GridInput input = import_files(
      {{"buses.csv", "name,v_nom,x,y,carrier\na,380,9,52,AC\nb,380,10,52,AC\nc,220,10,52,AC\nh,1,9,52,H2\n"},
       {"lines.csv",
        "name,bus0,bus1,x,length,type,num_parallel\n1,a,b,14.44,70,,3\n2,a,b,0,100,Al/St 240/40 4-bundle 380.0,2\n"},
       {"transformers.csv", "name,bus0,bus1,x,s_nom\nt,b,c,0.1,500\n"},
       {"links.csv", "name,bus0,bus1\nelectrolysis,a,h\n"}});
  const GridModel& grid = input.grid;
  EXPECT_EQ(grid.frequency_hz, 50);
  EXPECT_EQ(grid.substations.size(), 2);
  EXPECT_DOUBLE_EQ(grid.branches.at(0).sections[0].impedance_pu.imag(), 0.01);
  EXPECT_DOUBLE_EQ(grid.branches.at(1).sections[0].impedance_pu.imag(), 24.6 / 2 / 1444);
  EXPECT_DOUBLE_EQ(grid.branches.at(2).sections[0].impedance_pu.imag(), 0.02);
  EXPECT_THAT(grid.assumptions, Contains(HasSubstr("no communication links")));
}

GridModel import_typed_network(const std::string& line_type, const std::string& transformer_cells) {
  return import_files(
             {{"buses.csv", "name,v_nom,x,y\nb,380,10,51\nc,220,10,51\nd,220,11,51\n"},
              {"lines.csv", "name,bus0,bus1,x,b,length,type\ncd,c,d,20,0.0002,70," + line_type},
              {"transformer_types.csv", "name,s_nom,vsc,vscr,phase_shift,tap_step\nown,160,12.2,0.25,150,1.5\n"},
              {"transformers.csv", "name,bus0,bus1,type,tap_position\nt,b,c," + transformer_cells}})
      .grid;
}

// The expected values are those of PyPSA 1.1.2.
TEST(PypsaTables, AppliesLineAndTransformerTypes) {
  const GridModel grid = import_typed_network("N2XS(FL)2Y 1x300 RM/35 64/110 kV", "own,5");
  EXPECT_NEAR(grid.branches.at(0).sections[0].susceptance_pu / 2, 0.766, 0.001);
  EXPECT_DOUBLE_EQ(grid.branches.at(1).ratio, 1.075);
  EXPECT_EQ(grid.branches.at(1).phase_shift_degrees, 150);
  EXPECT_NEAR(grid.branches.at(1).sections[0].impedance_pu.imag(), 0.0762, 0.0001);
  const Branch standard = import_typed_network("", "160 MVA 380/110 kV,9").branches.at(1);
  EXPECT_DOUBLE_EQ(standard.ratio, 1.135);
  EXPECT_NEAR(standard.sections[0].impedance_pu.imag(), 0.0762, 0.0001);
}

TEST(PypsaTables, ConvertsATypesCapacitanceAtTheGridsFrequency) {
  for (const int frequency_hz : {50, 60}) {
    const GridModel grid = import_files({{"buses.csv", "name,v_nom,x,y\na,230,10,51\nb,230,11,51\n"},
                                         {"line_types.csv", "name,x_per_length,c_per_length,f_nom\ncable,0.2,250," +
                                                                std::to_string(frequency_hz)},
                                         {"lines.csv", "name,bus0,bus1,length,type\nab,a,b,50,cable\n"}})
                               .grid;
    EXPECT_EQ(grid.frequency_hz, frequency_hz);
    EXPECT_NEAR(grid.branches.at(0).sections[0].susceptance_pu / 2, 1.2464 * frequency_hz / 60, 0.0001);
  }
}

TEST(TableAssumptions, ListEachTransformerWithoutAVectorGroup) {
  Files files = read_example_files();
  EXPECT_THAT(import_files(files).grid.assumptions, testing::Not(Contains(HasSubstr("vector group"))));
  std::string& rows = files.at("transformers.csv");
  rows.erase(rows.find("YNyn0"), 5);
  EXPECT_THAT(import_files(files).grid.assumptions, Contains(testing::ContainsRegex("^1 of .* no vector group")));
}

GridModel import_two_substations(const std::string& lines, const std::string& transformer_cells) {
  return import_files(
             {{"substations.csv", "name,x_km,y_km,kv\nA,0,0,200\nB,80,0,200\n"},
              {"lines.csv", lines},
              {"transformers.csv", "substation,from_kv,to_kv,vector_group,ratio,phase_shift_degrees\nA,200,110,YNd11," +
                                       transformer_cells}})
      .grid;
}

TEST(TableAssumptions, EachQuantityOfARowHasItsOwnUnit) {
  const GridModel grid =
      import_two_substations("from,to,x_pu,x_ohm,b_pu,b_us\nA,B,,,1.6,\nA,B,,40,1.6,\nA,B,0.1,,,4000\n", ",");
  for (const Branch& line : std::span(grid.branches).first(3)) {
    EXPECT_DOUBLE_EQ(line.sections[0].susceptance_pu, 1.6);
  }
}

TEST(TableAssumptions, NameplateValuesAreNotCountedTwice) {
  const auto import_transformer = [](const std::string& cells) {
    return import_two_substations("from,to\nA,B\n", cells).branches.at(1);
  };
  EXPECT_EQ(get_total_shift_degrees(import_transformer("1.1,5")), 335);
  EXPECT_THAT([&] { import_transformer("1.82,"); }, throws_input_error("expected the off-nominal ratio"));
  EXPECT_THAT([&] { import_transformer("0.55,"); }, throws_input_error("expected the off-nominal ratio"));
  EXPECT_THAT([&] { import_transformer(",330"); }, throws_input_error("repeats the shift of the vector group"));
  EXPECT_THAT([&] { import_transformer(",30"); }, throws_input_error("repeats the shift of the vector group"));
}

TEST(TableAssumptions, DoNotChooseAmongBusSections) {
  Files files{{"substations.csv", "name,x_km,y_km\nA,0,0\nB,80,0\n"},
              {"buses.csv", "name,substation,kv\nA east,A,220\nA west,A,220\n"},
              {"lines.csv", "from,to,kv\nA east,B,220\nA west,B,220\n"}};
  EXPECT_EQ(import_files(files).grid.branches.size(), 2);
  files["lines.csv"] += "A,B,220\n";
  EXPECT_THAT([&] { import_files(files); },
              throws_input_error(R"(lines.csv:4: from "A" has the bus sections "A east" and "A west")"));
}

TEST(PypsaTables, RefusesAnUnknownType) {
  EXPECT_THAT([] { import_typed_network("XLPE", "own,0"); },
              throws_input_error("lines.csv:2: type \"XLPE\" is not built in; define it in line_types.csv"));
  EXPECT_THAT([] { import_typed_network("", "other,0"); }, throws_input_error("transformers.csv:2: type \"other\""));
}

GridModel import_pypsa_line(const std::string& row, const std::string& coordinates = "11,51") {
  return import_files({{"buses.csv", "name,v_nom,x,y,carrier\na,110,10,51\nb,110," + coordinates + "\nd,110,9,51,DC\n"},
                       {"lines.csv", "name,bus0,bus1,type,length,num_parallel\n" + row + "\nbase,a,b\n"}})
      .grid;
}

TEST(PypsaTables, NamesEachBranchThatIsLeftOut) {
  EXPECT_THAT(import_pypsa_line("planned,a,b,243-AL1/39-ST1A 110.0,90,0").assumptions,
              Contains("1 of 2 branches have num_parallel = 0 and were left out (line planned)."));
  EXPECT_THAT(import_pypsa_line("pole,a,d").assumptions, Contains(HasSubstr("not AC and were left out (line pole)")));
}

TEST(PypsaTables, ACableWithoutALengthKeepsItsType) {
  const std::string row = "cable,a,b,N2XS(FL)2Y 1x300 RM/35 64/110 kV,,2";
  const GridModel grid = import_pypsa_line(row);
  const BranchSection& section = grid.branches.at(0).sections[0];
  EXPECT_NEAR(section.length_km, 80.5, 0.1);
  EXPECT_NEAR(section.susceptance_pu, 2 * 314.16 * 144e-9 * section.length_km * 121, 1e-4);
  EXPECT_NEAR(section.impedance_pu.imag(), 0.144 / 2 * section.length_km / 121, 1e-9);
  EXPECT_THAT(grid.assumptions, Contains(HasSubstr("a cable needs its true length, or it can trip (line cable)")));
  EXPECT_THAT([&] { import_pypsa_line(row, ","); },
              throws_input_error(R"(lines.csv:2: name "cable" is a cable with neither a length nor coordinates)"));
}

TEST(PypsaTables, KnowsTheStandardTypesOf110KvAndAbove) {
  for (const auto& [type, reactance_ohm_per_km] : std::map<std::string, double>{{"48-AL1/8-ST1A 110.0", 0.46},
                                                                                {"70-AL1/11-ST1A 110.0", 0.45},
                                                                                {"94-AL1/15-ST1A 110.0", 0.44},
                                                                                {"122-AL1/20-ST1A 110.0", 0.43},
                                                                                {"490-AL1/64-ST1A 110.0", 0.37},
                                                                                {"679-AL1/86-ST1A 110.0", 0.36},
                                                                                {"679-AL1/86-ST1A 220.0", 0.275},
                                                                                {"679-AL1/86-ST1A 380.0", 0.25},
                                                                                {"Al/St 490/64 4-bundle 380.0", 0.16},
                                                                                {"HTLS 4-bundle 380.0", 0.26}}) {
    // A length of 121 km equals the base impedance in ohms.
    EXPECT_NEAR(import_pypsa_line("typed,a,b," + type + ",121").branches.at(0).sections[0].impedance_pu.imag(),
                reactance_ohm_per_km, 1e-9)
        << type;
  }
}

}  // namespace
}  // namespace wabp
