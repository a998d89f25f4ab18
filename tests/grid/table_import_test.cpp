#include <boost/algorithm/string/replace.hpp>
#include <map>

#include "grid/grid_fixtures.hpp"
#include "grid/input_file.hpp"

namespace wabp {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using Files = std::map<std::filesystem::path, std::string>;

GridInput import_files(const Files& files) {
  TableSet tables{"grid", {}, [&](const std::filesystem::path& path) { return files.at(path); }};
  for (const auto& [path, text] : files) {
    tables.paths.push_back(path);
  }
  return import_tables(tables);
}

Files read_example_files() {
  Files files;
  for (const std::filesystem::path& path : open_table_set(get_example_grid_path()).paths) {
    files[path.filename()] = read_input_file(path);
  }
  return files;
}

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

}  // namespace
}  // namespace wabp
