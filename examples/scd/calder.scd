<?xml version="1.0" encoding="UTF-8"?>
<!-- The substation Calder of ../small-grid, with only the data that `wabp scd` reads. -->
<SCL xmlns="http://www.iec.ch/61850/2003/SCL" version="2007" revision="B" release="4">
  <Header id="Calder"/>
  <Substation name="CAL">
    <VoltageLevel name="D1" nomFreq="50" numPhases="3">
      <Voltage unit="V" multiplier="k">220</Voltage>
      <Bay name="W1">
        <ConductingEquipment name="BU1" type="VTR">
          <SubEquipment name="L1" phase="A">
            <LNode iedName="MUA" ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="1"/>
          </SubEquipment>
          <SubEquipment name="L2" phase="B">
            <LNode iedName="MUA" ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="2"/>
          </SubEquipment>
          <SubEquipment name="L3" phase="C">
            <LNode iedName="MUA" ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="3"/>
          </SubEquipment>
        </ConductingEquipment>
      </Bay>
      <Bay name="Q01">
        <ConductingEquipment name="BC1" type="CTR">
          <SubEquipment name="L1" phase="A">
            <LNode iedName="MUA" ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="1"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="1"/>
          </SubEquipment>
          <SubEquipment name="L2" phase="B">
            <LNode iedName="MUA" ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="2"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="2"/>
          </SubEquipment>
          <SubEquipment name="L3" phase="C">
            <LNode iedName="MUA" ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="3"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="3"/>
          </SubEquipment>
        </ConductingEquipment>
        <ConductingEquipment name="QA1" type="CBR">
          <LNode iedName="BCU1" ldInst="CTRL" lnClass="XCBR" lnInst="1"/>
          <LNode iedName="BCU1" ldInst="CTRL" lnClass="CSWI" lnInst="1"/>
        </ConductingEquipment>
        <ConductingEquipment name="QB9" type="DIS">
          <LNode iedName="BCU1" ldInst="CTRL" lnClass="XSWI" lnInst="1"/>
        </ConductingEquipment>
      </Bay>
      <Bay name="Q02">
        <ConductingEquipment name="BC1" type="CTR">
          <SubEquipment name="L1" phase="A">
            <LNode iedName="MUA" ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="1"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="1"/>
          </SubEquipment>
          <SubEquipment name="L2" phase="B">
            <LNode iedName="MUA" ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="2"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="2"/>
          </SubEquipment>
          <SubEquipment name="L3" phase="C">
            <LNode iedName="MUA" ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="3"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="3"/>
          </SubEquipment>
        </ConductingEquipment>
        <ConductingEquipment name="QA1" type="CBR">
          <LNode iedName="BCU2" ldInst="CTRL" lnClass="XCBR" lnInst="1"/>
          <LNode iedName="BCU2" ldInst="CTRL" lnClass="CSWI" lnInst="1"/>
        </ConductingEquipment>
      </Bay>
      <Bay name="Q03">
        <ConductingEquipment name="BC1" type="CTR">
          <SubEquipment name="L1" phase="A">
            <LNode iedName="MUA" ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1"/>
          </SubEquipment>
          <SubEquipment name="L2" phase="B">
            <LNode iedName="MUA" ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="2"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="2"/>
          </SubEquipment>
          <SubEquipment name="L3" phase="C">
            <LNode iedName="MUA" ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="3"/>
            <LNode iedName="MUB" ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="3"/>
          </SubEquipment>
        </ConductingEquipment>
        <ConductingEquipment name="QA1" type="CBR">
          <LNode iedName="BCU3" ldInst="CTRL" lnClass="XCBR" lnInst="1"/>
          <LNode iedName="BCU3" ldInst="CTRL" lnClass="CSWI" lnInst="1"/>
        </ConductingEquipment>
      </Bay>
    </VoltageLevel>
  </Substation>
  <Communication>
    <SubNetwork name="ProcessBus">
      <ConnectedAP iedName="MUA" apName="AP1">
        <SMV ldInst="MU" cbName="MSVCB01">
          <Address>
            <P type="MAC-Address">01-0C-CD-04-00-11</P>
            <P type="APPID">4011</P>
          </Address>
        </SMV>
      </ConnectedAP>
      <ConnectedAP iedName="MUB" apName="AP1">
        <SMV ldInst="MU" cbName="MSVCB01">
          <Address>
            <P type="MAC-Address">01-0C-CD-04-00-12</P>
            <P type="APPID">4012</P>
          </Address>
        </SMV>
      </ConnectedAP>
      <ConnectedAP iedName="BCU1" apName="AP1">
        <GSE ldInst="CTRL" cbName="Pos">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-13</P>
            <P type="APPID">0013</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="BCU2" apName="AP1">
        <GSE ldInst="CTRL" cbName="Pos">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-14</P>
            <P type="APPID">0014</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="BCU3" apName="AP1">
        <GSE ldInst="CTRL" cbName="Pos">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-15</P>
            <P type="APPID">0015</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="MAIN1" apName="AP1">
        <GSE ldInst="PROT" cbName="Trip">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-16</P>
            <P type="APPID">0016</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="MAIN2" apName="AP1">
        <GSE ldInst="PROT" cbName="Trip">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-18</P>
            <P type="APPID">0018</P>
          </Address>
        </GSE>
      </ConnectedAP>
      <ConnectedAP iedName="WABP" apName="AP1">
        <GSE ldInst="PROT" cbName="Trips">
          <Address>
            <P type="MAC-Address">01-0C-CD-01-00-17</P>
            <P type="APPID">0017</P>
            <P type="VLAN-ID">01A</P>
            <P type="VLAN-PRIORITY">6</P>
          </Address>
          <MinTime unit="s" multiplier="m">4</MinTime>
          <MaxTime unit="s" multiplier="m">2000</MaxTime>
        </GSE>
      </ConnectedAP>
    </SubNetwork>
  </Communication>
  <IED name="MUA">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="MU">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="PhsMeas1">
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="1" doName="VolSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="1" doName="VolSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="2" doName="VolSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="2" doName="VolSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="3" doName="VolSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="W1" lnClass="TVTR" lnInst="3" doName="VolSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="q" fc="MX"/>
            </DataSet>
            <SampledValueControl name="MSVCB01" datSet="PhsMeas1" smvID="CAL_MUA" confRev="10001" smpRate="96" nofASDU="1">
              <SmvOpts/>
            </SampledValueControl>
          </LN0>
          <LN prefix="Q1" lnClass="TCTR" inst="1" lnType="TCTR"/>
          <LN prefix="Q1" lnClass="TCTR" inst="2" lnType="TCTR"/>
          <LN prefix="Q1" lnClass="TCTR" inst="3" lnType="TCTR"/>
          <LN prefix="Q2" lnClass="TCTR" inst="1" lnType="TCTR"/>
          <LN prefix="Q2" lnClass="TCTR" inst="2" lnType="TCTR"/>
          <LN prefix="Q2" lnClass="TCTR" inst="3" lnType="TCTR"/>
          <LN prefix="W1" lnClass="TVTR" inst="1" lnType="TVTR"/>
          <LN prefix="W1" lnClass="TVTR" inst="2" lnType="TVTR"/>
          <LN prefix="W1" lnClass="TVTR" inst="3" lnType="TVTR"/>
          <LN prefix="Q3" lnClass="TCTR" inst="1" lnType="TCTR"/>
          <LN prefix="Q3" lnClass="TCTR" inst="2" lnType="TCTR"/>
          <LN prefix="Q3" lnClass="TCTR" inst="3" lnType="TCTR"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="MUB">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="MU">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="PhsMeas1">
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q3" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q2" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="1" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="2" doName="AmpSv" daName="q" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="instMag.i" fc="MX"/>
              <FCDA ldInst="MU" prefix="Q1" lnClass="TCTR" lnInst="3" doName="AmpSv" daName="q" fc="MX"/>
            </DataSet>
            <SampledValueControl name="MSVCB01" datSet="PhsMeas1" smvID="CAL_MUB" confRev="2" smpRate="4800" smpMod="SmpPerSec" nofASDU="1">
              <SmvOpts/>
            </SampledValueControl>
          </LN0>
          <LN prefix="Q3" lnClass="TCTR" inst="1" lnType="TCTR"/>
          <LN prefix="Q3" lnClass="TCTR" inst="2" lnType="TCTR"/>
          <LN prefix="Q3" lnClass="TCTR" inst="3" lnType="TCTR"/>
          <LN prefix="Q2" lnClass="TCTR" inst="1" lnType="TCTR"/>
          <LN prefix="Q2" lnClass="TCTR" inst="2" lnType="TCTR"/>
          <LN prefix="Q2" lnClass="TCTR" inst="3" lnType="TCTR"/>
          <LN prefix="Q1" lnClass="TCTR" inst="1" lnType="TCTR">
            <DOI name="AmpSv"><SDI name="sVC"><DAI name="scaleFactor"><Val>0.01</Val></DAI></SDI></DOI>
          </LN>
          <LN prefix="Q1" lnClass="TCTR" inst="2" lnType="TCTR">
            <DOI name="AmpSv"><SDI name="sVC"><DAI name="scaleFactor"><Val>0.01</Val></DAI></SDI></DOI>
          </LN>
          <LN prefix="Q1" lnClass="TCTR" inst="3" lnType="TCTR">
            <DOI name="AmpSv"><SDI name="sVC"><DAI name="scaleFactor"><Val>0.01</Val></DAI></SDI></DOI>
          </LN>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="BCU1">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="CTRL">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Positions">
              <FCDA ldInst="CTRL" lnClass="XSWI" lnInst="1" doName="Pos" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Pos" fc="ST"/>
            </DataSet>
            <GSEControl name="Pos" datSet="Positions" appID="CAL_BCU1" confRev="1"/>
          </LN0>
          <LN lnClass="XCBR" inst="1" lnType="XCBR">
            <Inputs><ExtRef iedName="WABP" ldInst="PROT" prefix="Q1" lnClass="PTRC" lnInst="1" doName="Tr" daName="general"/></Inputs>
          </LN>
          <LN lnClass="CSWI" inst="1" lnType="CSWI"/>
          <LN lnClass="XSWI" inst="1" lnType="XSWI"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="BCU2">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="CTRL">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Positions">
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Pos" daName="q" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="XCBR" lnInst="1" doName="Pos" daName="stVal" fc="ST"/>
            </DataSet>
            <GSEControl name="Pos" datSet="Positions" appID="CAL_BCU2" confRev="2"/>
          </LN0>
          <LN lnClass="XCBR" inst="1" lnType="XCBR">
            <Inputs><ExtRef iedName="WABP" ldInst="PROT" prefix="Q2" lnClass="PTRC" lnInst="1" doName="Tr" daName="general"/></Inputs>
          </LN>
          <LN lnClass="CSWI" inst="1" lnType="CSWI"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="BCU3">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="CTRL" ldName="CAL_Q03_CTRL">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Positions">
              <FCDA ldInst="CTRL" lnClass="CSWI" lnInst="1" doName="Pos" daName="stVal" fc="ST"/>
              <FCDA ldInst="CTRL" lnClass="CSWI" lnInst="1" doName="Pos" daName="q" fc="ST"/>
            </DataSet>
            <GSEControl name="Pos" datSet="Positions" appID="CAL_BCU3" confRev="3"/>
          </LN0>
          <LN lnClass="XCBR" inst="1" lnType="XCBR">
            <Inputs><ExtRef iedName="WABP" ldInst="PROT" prefix="Q3" lnClass="PTRC" lnInst="1" doName="Tr" daName="general"/></Inputs>
          </LN>
          <LN lnClass="CSWI" inst="1" lnType="CSWI"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="MAIN1">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="PROT">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Trip">
              <FCDA ldInst="PROT" lnClass="PTRC" lnInst="1" doName="Tr" fc="ST"/>
            </DataSet>
            <GSEControl name="Trip" datSet="Trip" appID="CAL_MAIN1" confRev="1"/>
          </LN0>
          <LN lnClass="PTRC" inst="1" lnType="PTRC"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="MAIN2">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="PROT">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Trip">
              <FCDA ldInst="PROT" lnClass="PTRC" lnInst="1" doName="Tr" fc="ST"/>
            </DataSet>
            <GSEControl name="Trip" datSet="Trip" appID="CAL_MAIN2" confRev="1"/>
          </LN0>
          <LN lnClass="PTRC" inst="1" lnType="PTRC"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <IED name="WABP">
    <AccessPoint name="AP1">
      <Server>
        <Authentication/>
        <LDevice inst="PROT">
          <LN0 lnClass="LLN0" inst="" lnType="LLN0">
            <DataSet name="Trips">
              <FCDA ldInst="PROT" prefix="Q3" lnClass="PTRC" lnInst="1" doName="Tr" daName="general" fc="ST"/>
              <FCDA ldInst="PROT" prefix="Q4" lnClass="PTRC" lnInst="1" doName="Tr" daName="general" fc="ST"/>
              <FCDA ldInst="PROT" prefix="Q1" lnClass="PTRC" lnInst="1" doName="Tr" daName="general" fc="ST"/>
              <FCDA ldInst="PROT" prefix="Q2" lnClass="PTRC" lnInst="1" doName="Tr" daName="general" fc="ST"/>
            </DataSet>
            <GSEControl name="Trips" datSet="Trips" appID="CAL_WABP" confRev="7"/>
          </LN0>
          <LN prefix="Q1" lnClass="PTRC" inst="1" lnType="PTRC"/>
          <LN prefix="Q2" lnClass="PTRC" inst="1" lnType="PTRC"/>
          <LN prefix="Q3" lnClass="PTRC" inst="1" lnType="PTRC"/>
          <LN prefix="Q4" lnClass="PTRC" inst="1" lnType="PTRC"/>
        </LDevice>
      </Server>
    </AccessPoint>
  </IED>
  <DataTypeTemplates>
    <LNodeType id="LLN0" lnClass="LLN0"><DO name="NamPlt" type="LPL"/></LNodeType>
    <LNodeType id="TCTR" lnClass="TCTR"><DO name="AmpSv" type="SAV_A"/></LNodeType>
    <LNodeType id="TVTR" lnClass="TVTR"><DO name="VolSv" type="SAV_V"/></LNodeType>
    <LNodeType id="XCBR" lnClass="XCBR"><DO name="Pos" type="DPC"/></LNodeType>
    <LNodeType id="XSWI" lnClass="XSWI"><DO name="Pos" type="DPC"/></LNodeType>
    <LNodeType id="CSWI" lnClass="CSWI"><DO name="Pos" type="DPC"/></LNodeType>
    <LNodeType id="PTRC" lnClass="PTRC"><DO name="Tr" type="ACT"/></LNodeType>
    <DOType id="LPL" cdc="LPL">
      <DA name="vendor" fc="DC" bType="VisString255"/>
    </DOType>
    <DOType id="SAV_A" cdc="SAV">
      <DA name="instMag" fc="MX" bType="Struct" type="AnalogueValue"/>
      <DA name="q" fc="MX" bType="Quality"/>
      <DA name="sVC" fc="CF" bType="Struct" type="Scale_A"/>
    </DOType>
    <DOType id="SAV_V" cdc="SAV">
      <DA name="instMag" fc="MX" bType="Struct" type="AnalogueValue"/>
      <DA name="q" fc="MX" bType="Quality"/>
      <DA name="sVC" fc="CF" bType="Struct" type="Scale_V"/>
    </DOType>
    <DOType id="DPC" cdc="DPC">
      <DA name="origin" fc="ST" bType="Struct" type="Originator"/>
      <DA name="pulseConfig" fc="CF" bType="Struct" type="PulseConfig"/>
      <DA name="stVal" fc="ST" bType="Dbpos"/>
      <DA name="q" fc="ST" bType="Quality"/>
      <DA name="t" fc="ST" bType="Timestamp"/>
    </DOType>
    <DOType id="ACT" cdc="ACT">
      <DA name="general" fc="ST" bType="BOOLEAN"/>
      <DA name="phsA" fc="ST" bType="BOOLEAN"/>
      <DA name="phsB" fc="ST" bType="BOOLEAN"/>
      <DA name="phsC" fc="ST" bType="BOOLEAN"/>
      <DA name="q" fc="ST" bType="Quality"/>
      <DA name="t" fc="ST" bType="Timestamp"/>
    </DOType>
    <DAType id="AnalogueValue"><BDA name="i" bType="INT32"/></DAType>
    <DAType id="Originator"><BDA name="orCat" bType="Enum" type="OrCat"/><BDA name="orIdent" bType="Octet64"/></DAType>
    <DAType id="PulseConfig"><BDA name="onDur" bType="INT32U"/></DAType>
    <DAType id="Scale_A">
      <BDA name="scaleFactor" bType="FLOAT32"><Val>0.001</Val></BDA>
      <BDA name="offset" bType="FLOAT32"><Val>0</Val></BDA>
    </DAType>
    <DAType id="Scale_V">
      <BDA name="scaleFactor" bType="FLOAT32"><Val>0.01</Val></BDA>
      <BDA name="offset" bType="FLOAT32"><Val>0</Val></BDA>
    </DAType>
    <EnumType id="OrCat"><EnumVal ord="0">not-supported</EnumVal></EnumType>
  </DataTypeTemplates>
</SCL>
