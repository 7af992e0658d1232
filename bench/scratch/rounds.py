"""rounds.py FILE...: jobs, reversed steps by the worst theft, and followers by the clock."""
import collections,gzip,sys,numpy as np
J=collections.defaultdict(list)
for f in sys.argv[1:]:
    for l in gzip.open(f,'rt'):
        p,w,*r=l.split(','); J[f,p,w].append([float(x) for x in r])
T,TURNED,STEP,STEPS,FIRST,NOW,MOVES,EMPTY,WORST,HARM,WORST_ALL,HARM_ALL,MAX,MEAN=range(14)
show=lambda x:'%.2f +- %.2f (%d)'%(np.mean(x),np.std(x)/max(len(x)-1,1)**.5,len(x))
by=collections.defaultdict(list); clock=collections.defaultdict(list)
for (f,p,w),j in sorted(J.items(),key=lambda it:it[1][0][0]):
    j=np.array(j); F,R=j[j[:,TURNED]==0],j[j[:,TURNED]==1]
    if len(R)<100: continue
    off=R[:,FIRST]!=R[:,NOW]
    print(f'{w:24} {np.ptp(F[:,T]):5.1f} + {np.ptp(R[:,T]):5.1f} moves {F[:,MOVES].sum():.0f} {R[:,MOVES].sum():.0f} off {off.mean():.2f} empty {R[:,EMPTY].mean():.1f} worst {R[:,WORST].mean():.0f} of all {R[:,WORST_ALL].mean():.0f} harm {R[:,HARM].mean():.1f} of all {R[:,HARM_ALL].mean():.1f} mean work {R[:,MEAN].sum()/1e4:.1f}')
    for k in range(0,len(R)-36,36):
        S=R[k:k+36]; ms=2e3*(R[k+36,T]-S[0,T])/S[:,STEPS].sum(); o=off[k:k+36].mean()
        for name,c in (('any machine',WORST_ALL),('with cells',WORST)):
            by[name,int(np.digitize(S[:,c].mean(),[10,20])),w if c==WORST_ALL else ('on','mixed','off')[int(o>0)+int(o==1)]].append(ms)
    for way,P in enumerate((F,R)):
        t=P[:,T]; pace=P[:,STEPS].sum()/np.ptp(t)
        for lag in (0,.2,.4):
            for s in range(int(t[0])+2,int(t[-1])-3):
                if s%2: 
                    part=lambda c:np.diff(np.interp([s+lag+.05,s+lag+1.95],t,np.cumsum(P[:,c])))[0]
                    clock[way,lag,'pace',2 if s%4==1 else 1].append(part(STEPS)/1.9/pace)
                    clock[way,lag,'work',2 if s%4==1 else 1].append(part(MEAN)/part(STEPS)/(P[:,MEAN].sum()/P[:,STEPS].sum()))
for k in sorted(by): print(k,show(by[k]))
for k in sorted(clock): print(k,'%.3f +- %.3f (%d)'%(np.mean(clock[k]),np.std(clock[k])/len(clock[k])**.5,len(clock[k])))
on=collections.defaultdict(list)
for (f,p,w),j in sorted(J.items(),key=lambda it:it[1][0][0]):
    j=np.array(j); R=j[j[:,TURNED]==1]; print(w,'moves at',R[R[:,MOVES]>0,STEP].astype(int))
    for k in range(0,len(R)-36,36):
        S=R[k:k+36]; ms=2e3*(R[k+36,T]-S[0,T])/S[:,STEPS].sum(); o=(S[:,FIRST]!=S[:,NOW]).any()
        print('%.1f/%.0f%s'%(ms,S[:,WORST].mean(),'*'*int(o)),end=' '); on[bool(o),int(np.digitize(S[:,WORST].mean(),[10,20])),w].append(ms)
    print()
for k in sorted(on): print(k,show(on[k]))
